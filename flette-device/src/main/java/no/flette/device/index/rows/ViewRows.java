package no.flette.device.index.rows;

import static no.flette.core.SmallLists.mapList;

import java.io.IOException;
import java.util.List;
import no.flette.core.BaseRecord;
import no.flette.core.FileId;
import no.flette.core.Link;
import no.flette.core.NodeView;
import no.flette.core.PathView;
import no.flette.core.Version;
import no.flette.device.index.store.RowReader;
import no.flette.device.index.store.RowWriter;
import no.flette.grid.format.FormatException;

/** The encoding of a {@link PathView}. docs/formats/device-state.md has the layout. */
public final class ViewRows {
  // The flags of a node.
  private static final int IS_DIRECTORY = 1;
  private static final int IS_DERIVED = 1 << 1;
  private static final int HAS_RECORDS = 1 << 2;

  private static final List<BaseRecord.Kind> KINDS = List.of(BaseRecord.Kind.values());

  private ViewRows() {}

  public static void writeView(RowWriter row, PathView view) {
    row.writeList(view.nodes(), ViewRows::writeNodeView);
  }

  public static PathView readView(RowReader row) throws IOException {
    return new PathView(row.readList(ViewRows::readNodeView));
  }

  private static void writeNodeView(RowWriter row, NodeView node) {
    boolean hasRecords = !node.records().equals(listSaves(node.versions()));
    row.writeNumber(
        (node.isDirectory() ? IS_DIRECTORY : 0)
            | (node.isDerived() ? IS_DERIVED : 0)
            | (hasRecords ? HAS_RECORDS : 0));
    RecordRows.writeLink(row, node.link(), row.getRowPath());
    row.writeOptional(node.parent(), VersionRows::writeNode);
    row.writeList(node.versions(), VersionRows::writeVersion);
    if (hasRecords) {
      row.writeList(node.records(), ViewRows::writeBaseRecord);
    }
  }

  private static NodeView readNodeView(RowReader row) throws IOException {
    int flags = row.readInt();
    Link link = RecordRows.readLink(row, row.getRowPath());
    FileId parent = row.readOptional(VersionRows::readNode);
    List<Version> versions = row.readList(VersionRows::readVersion);
    return new NodeView(
        link,
        parent,
        (flags & IS_DIRECTORY) != 0,
        (flags & IS_DERIVED) != 0,
        versions,
        (flags & HAS_RECORDS) != 0 ? row.readList(ViewRows::readBaseRecord) : listSaves(versions));
  }

  private static void writeBaseRecord(RowWriter row, BaseRecord record) {
    VersionRows.writeDot(row, record.dot());
    row.writeNumber(KINDS.indexOf(record.kind()));
    row.writeOptional(record.versionDot(), VersionRows::writeDot);
    VersionRows.writeDots(row, record.guard());
    VersionRows.writeDots(row, record.rivals());
    row.writeNumber(record.keepsDeadVersion() ? 1 : 0);
  }

  private static BaseRecord readBaseRecord(RowReader row) throws IOException {
    return new BaseRecord(
        VersionRows.readDot(row),
        KINDS.get(
            (int) FormatException.checkRange("record kind", row.readNumber(), 0, KINDS.size() - 1)),
        row.readOptional(VersionRows::readDot),
        VersionRows.readDots(row),
        VersionRows.readDots(row),
        row.readNumber() != 0);
  }

  private static List<BaseRecord> listSaves(List<Version> versions) {
    return mapList(versions, version -> BaseRecord.ofSave(version.dot()));
  }
}
