package no.flette.device.index.rows;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import no.flette.core.Dot;
import no.flette.core.PathView;
import no.flette.device.index.store.RowReader;
import no.flette.device.index.store.RowWriter;
import no.flette.grid.format.WireTypes;
import no.flette.grid.proto.DotSetProto;

/**
 * Converts index rows to and from bytes. A scan or merge converts every row on the event loop, so
 * the rows of files avoid protobuf: see journal/catching-up.md.
 */
public final class RowCodec {
  /** Parses a stored row. */
  public interface Parser<T> {
    T parse() throws IOException;
  }

  // The flags of a retained file.
  private static final int IS_BULK = 1;
  private static final int IS_LAST_COPY = 1 << 1;
  private static final int HAS_VIEW = 4;

  private RowCodec() {}

  /**
   * Runs {@code parser}. A row that does not parse means a damaged index, which stops the device.
   */
  public static <T> T parseRow(Parser<T> parser) {
    try {
      return parser.parse();
    } catch (IOException e) {
      throw new UncheckedIOException(
          "the folder index is damaged; remove the state directory and the folder's .flette/journal-v1 to rebuild it",
          e);
    }
  }

  public static byte[] encodeIntent(Intent intent) {
    RowWriter row = new RowWriter();
    row.writeText(intent.path());
    row.writeText(intent.diskPath());
    row.writeText(intent.stagedPath());
    LocalFileRows.writeLocal(row, intent.previous(), PathView.EMPTY);
    LocalFileRows.writeLocal(row, intent.next(), PathView.EMPTY);
    return row.toBytes();
  }

  public static Intent decodeIntent(byte[] bytes) throws IOException {
    RowReader row = new RowReader(bytes);
    return new Intent(
        row.readText(),
        row.readText(),
        row.readText(),
        LocalFileRows.readLocal(row, PathView.EMPTY),
        LocalFileRows.readLocal(row, PathView.EMPTY));
  }

  public static byte[] encodeRetained(RetainedFile file) {
    RowWriter row = new RowWriter();
    row.writeText(file.path());
    row.writeText(file.privatePath());
    LocalFileRows.writeSnapshot(row, file.snapshot(), null);
    row.writeBytes(new byte[0]);
    row.writeNumber(file.displacedMillis());
    row.writeNumber(
        (file.isBulk() ? IS_BULK : 0) | (file.isLastCopy() ? IS_LAST_COPY : 0) | HAS_VIEW);
    ViewRows.writeView(row, file.base());
    return row.toBytes();
  }

  public static RetainedFile decodeRetained(byte[] bytes) throws IOException {
    RowReader row = new RowReader(bytes);
    String path = row.readText();
    String privatePath = row.readText();
    Snapshot snapshot = LocalFileRows.readSnapshot(row, null);
    // Before format 10, the base was a set of dots.
    List<Dot> dots = WireTypes.fromProto(DotSetProto.parseFrom(row.readBytes())).listDots();
    long displacedMillis = row.readNumber();
    int flags = row.readInt();
    PathView base = (flags & HAS_VIEW) != 0 ? ViewRows.readView(row) : PathView.EMPTY;
    for (Dot dot : dots) {
      base = base.mergeView(LocalFile.ofReplacedDot(path, dot, snapshot, null).view());
    }
    return new RetainedFile(
        path,
        privatePath,
        snapshot,
        base,
        displacedMillis,
        (flags & IS_BULK) != 0,
        (flags & IS_LAST_COPY) != 0);
  }

  public static byte[] encodeLoaded(LoadedDocument document) {
    RowWriter row = new RowWriter();
    row.writeNumber(document.readMillis());
    LocalFileRows.writeLocal(row, document.pinned(), PathView.EMPTY);
    if (document.isLockAssumed()) {
      row.writeNumber(1);
    }
    return row.toBytes();
  }

  public static LoadedDocument decodeLoaded(String path, byte[] bytes) throws IOException {
    RowReader row = new RowReader(bytes);
    return new LoadedDocument(
        path,
        row.readNumber(),
        LocalFileRows.readLocal(row, PathView.EMPTY),
        row.hasRemaining() && row.readNumber() != 0);
  }

  public static byte[] encodeDeletedVersion(DeletedVersion deleted) {
    RowWriter row = new RowWriter();
    LocalFileRows.writeLocal(row, deleted.file(), PathView.EMPTY);
    row.writeNumber(deleted.isReplaced() ? 1 : 0);
    return row.toBytes();
  }

  public static DeletedVersion decodeDeletedVersion(String path, byte[] bytes) throws IOException {
    RowReader row = new RowReader(bytes);
    return new DeletedVersion(
        path, LocalFileRows.readLocal(row, PathView.EMPTY), row.readNumber() != 0);
  }
}
