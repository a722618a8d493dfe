package no.flette.device;

import java.util.List;
import no.flette.core.ChunkRef;
import no.flette.core.Content;
import no.flette.core.Dot;
import no.flette.core.FileId;
import no.flette.core.Hash;
import no.flette.core.Item;
import no.flette.core.Link;
import no.flette.core.NodeView;
import no.flette.core.PackId;
import no.flette.core.PackRange;
import no.flette.core.PathView;
import no.flette.core.ServerSet;
import no.flette.core.Version;
import no.flette.device.index.rows.LocalFile;
import no.flette.device.index.rows.Snapshot;
import no.flette.platform.fs.FileStat;
import org.jspecify.annotations.Nullable;

/** Versions, and the local files that show them. */
public final class Versions {
  private static final FileId NODE = FileId.ofRandom("f", 1);

  private Versions() {}

  /** Returns a version of replica {@code number} and device {@code d<number>}, with that rank. */
  public static Version createVersion(int number) {
    ChunkRef chunk =
        new ChunkRef(
            new PackRange(new PackId(1, 2), 0, 30),
            0,
            50,
            Hash.computeHash(new byte[] {(byte) number}));
    Item item = new Item.File(new Content(50, chunk.hash(), List.of(chunk), List.of()), 77, false);
    return new Version(
        new Dot(number, 1),
        "d" + number,
        0,
        number,
        item,
        new ServerSet(List.of(1, 2, 3)),
        NODE,
        0);
  }

  public static LocalFile createLocalFile(Version version, LocalFile.@Nullable Copy copy) {
    FileStat stat = new FileStat(FileStat.Type.FILE, 50, 77, 78, 9, false, false);
    return LocalFile.ofView(
        copy,
        createView(version),
        version,
        new Snapshot(stat, Snapshot.getHash(version.item()), false),
        null);
  }

  public static PathView createView(Version version) {
    return PathView.of(NodeView.ofSave(Link.ofNewNode(version.node(), "f"), null, version));
  }
}
