package no.flette.server.store;

import java.io.IOException;
import no.flette.platform.fs.FileStat;
import no.flette.platform.fs.FileSystem;

/** The size and modification time of a volume, which show that another program has changed it. */
public record VolumeStamp(long size, long modifiedNanos) {
  static final VolumeStamp ABSENT = new VolumeStamp(0, 0);

  /** Blocking. */
  static VolumeStamp readStamp(FileSystem fileSystem, long volumeId) throws IOException {
    FileStat stat = fileSystem.statPath(Volumes.getPath(volumeId));
    return stat == null ? ABSENT : new VolumeStamp(stat.size(), stat.modifiedNanos());
  }
}
