package no.flette.device.index;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Objects;
import no.flette.core.DotSet;
import no.flette.core.PathState;
import no.flette.core.Version;
import no.flette.grid.format.WireTypes;
import no.flette.grid.proto.DotSetProto;
import org.jspecify.annotations.Nullable;

/**
 * Converts index rows to and from bytes. A scan or merge converts every row on the event loop, so
 * the rows of files avoid protobuf: see journal/catching-up.md.
 */
final class RowCodec {
  /** Parses a stored row. */
  interface Parser<T> {
    T parse() throws IOException;
  }

  private RowCodec() {}

  /**
   * Runs {@code parser}. A row that does not parse means a damaged index, which stops the device.
   */
  static <T> T parseRow(Parser<T> parser) {
    try {
      return parser.parse();
    } catch (IOException e) {
      throw new UncheckedIOException(
          "the folder index is damaged; remove the state directory to rebuild it", e);
    }
  }

  static byte[] encodeEntry(Entry entry, PendingSets pendingSets) {
    RowWriter row = new RowWriter();
    row.writeNumber(entry.getLive().size());
    entry.getLive().forEach(version -> VersionRows.writeVersion(row, version));
    DotSet pending = entry.state().pending();
    row.writeNumber(pending.isEmpty() ? 0 : 1);
    if (!pending.isEmpty()) {
      row.writeHash(pendingSets.computeId(pending));
    }
    row.writeNumber(entry.childCount());
    LocalFileRows.writeLocal(row, entry.local(), entry.getLive());
    row.writeNumber(entry.copyPaths().size());
    entry.copyPaths().forEach(row::writeText);
    return row.toBytes();
  }

  static Entry decodeEntry(String path, byte[] bytes, PendingSets pendingSets) throws IOException {
    RowReader row = new RowReader(bytes);
    Version[] versions = new Version[row.readCount()];
    for (int index = 0; index < versions.length; index++) {
      versions[index] = VersionRows.readVersion(row);
    }
    List<Version> live = List.of(versions);
    DotSet pending = row.readNumber() == 0 ? DotSet.EMPTY : pendingSets.getDots(row.readHash());
    int childCount = row.readInt();
    LocalFile local = LocalFileRows.readLocal(row, live);
    String[] copyPaths = new String[row.readCount()];
    for (int index = 0; index < copyPaths.length; index++) {
      copyPaths[index] = row.readText();
    }
    return new Entry(path, new PathState(live, pending), childCount, local, List.of(copyPaths));
  }

  static byte[] encodeIntent(Intent intent) {
    RowWriter row = new RowWriter();
    row.writeText(intent.path());
    row.writeText(intent.diskPath());
    row.writeText(intent.stagedPath());
    LocalFileRows.writeLocal(row, intent.previous(), List.of());
    LocalFileRows.writeLocal(row, intent.next(), List.of());
    return row.toBytes();
  }

  static Intent decodeIntent(byte[] bytes) throws IOException {
    RowReader row = new RowReader(bytes);
    return new Intent(
        row.readText(),
        row.readText(),
        row.readText(),
        LocalFileRows.readLocal(row, List.of()),
        LocalFileRows.readLocal(row, List.of()));
  }

  static byte[] encodeSpooled(SpooledFile file) {
    RowWriter row = new RowWriter();
    row.writeText(file.path());
    row.writeText(file.spoolPath());
    LocalFileRows.writeSnapshot(row, file.snapshot(), null);
    row.writeText(Objects.requireNonNullElse(file.diskName(), ""));
    row.writeNumber(file.rescuedBase() == null ? 0 : 1);
    if (file.rescuedBase() != null) {
      row.writeBytes(WireTypes.toProto(file.rescuedBase()).toByteArray());
    }
    return row.toBytes();
  }

  static SpooledFile decodeSpooled(long sequence, byte[] bytes) throws IOException {
    RowReader row = new RowReader(bytes);
    return new SpooledFile(
        sequence,
        row.readText(),
        row.readText(),
        LocalFileRows.readSnapshot(row, null),
        toNullIfEmpty(row.readText()),
        row.readNumber() == 0 ? null : WireTypes.fromProto(DotSetProto.parseFrom(row.readBytes())));
  }

  private static @Nullable String toNullIfEmpty(String text) {
    return text.isEmpty() ? null : text;
  }
}
