package no.flette.device.index.merged;

import java.io.IOException;
import java.util.List;
import java.util.function.Function;
import no.flette.core.Chain;
import no.flette.core.Dot;
import no.flette.core.DotSet;
import no.flette.core.FileId;
import no.flette.core.Hash;
import no.flette.core.Link;
import no.flette.core.LiveRecord;
import no.flette.core.NodePosition;
import no.flette.core.NodeState;
import no.flette.core.PathView;
import no.flette.device.index.rows.Entry;
import no.flette.device.index.rows.HomeLinks;
import no.flette.device.index.rows.LocalFileRows;
import no.flette.device.index.rows.QueuedState;
import no.flette.device.index.rows.RecordRows;
import no.flette.device.index.rows.StoredNode;
import no.flette.device.index.rows.VersionRows;
import no.flette.device.index.store.RowReader;
import no.flette.device.index.store.RowWriter;
import org.jspecify.annotations.Nullable;

/**
 * The encoding of an {@link Entry}. A scan or merge converts every row on the event loop, so it
 * avoids protobuf: see journal/catching-up.md. docs/formats/device-state.md has the layout.
 */
public record EntryRows(PendingSets pendingSets, DirectoryTable directories) {
  // The flags of an entry.
  private static final int HAS_PENDING = 1;
  private static final int HAS_DEPARTED = 1 << 1;
  private static final int PENDING_IS_DEPARTED = 1 << 2;
  private static final int HAS_SHOWN_PATHS = 1 << 3;
  private static final int HAS_LOCAL_PATHS = 1 << 4;
  private static final int HAS_CHILDREN = 1 << 5;
  private static final int HAS_COPIES = 1 << 6;

  // The flags of a node.
  private static final int HAS_QUEUED_STATE = 1;
  private static final int HAS_ID = 1 << 1;
  private static final int HAS_DEAD_DOTS = 1 << 2;
  private static final int HAS_UNAPPLIED_KEEPS = 1 << 3;
  private static final int IS_IMPLIED = 1 << 4;
  private static final int IS_DISPLACED = 1 << 5;
  private static final int HAS_OWNER_ONLY_SOURCE = 1 << 6;
  private static final int IS_HIDDEN = 1 << 7;

  /** Returns the chain with a number other than that of the root. */
  private interface ChainSource {
    Chain getChain(long number) throws IOException;
  }

  public byte[] encodeEntry(Entry entry) {
    RowWriter row = new RowWriter(entry.path());
    HomeLinks home = entry.home();
    int flags =
        (home.pending().isEmpty() ? 0 : HAS_PENDING)
            | (entry.departed().isEmpty()
                ? 0
                : entry.departed().equals(home.pending()) ? PENDING_IS_DEPARTED : HAS_DEPARTED)
            | (home.shownPaths().isEmpty() ? 0 : HAS_SHOWN_PATHS)
            | (home.localPaths().equals(home.shownPaths()) ? 0 : HAS_LOCAL_PATHS)
            | (entry.childCount() == 0 ? 0 : HAS_CHILDREN)
            | (entry.copyPaths().isEmpty() ? 0 : HAS_COPIES);
    row.writeNumber(flags);
    row.writeList(entry.nodes(), this::writeNode);
    if ((flags & HAS_PENDING) != 0) {
      row.writeHash(pendingSets.computeId(home.pending()));
    }
    if ((flags & HAS_DEPARTED) != 0) {
      row.writeHash(pendingSets.computeId(entry.departed()));
    }
    if ((flags & HAS_SHOWN_PATHS) != 0) {
      row.writeList(home.shownPaths(), RowWriter::writePath);
    }
    if ((flags & HAS_LOCAL_PATHS) != 0) {
      row.writeList(home.localPaths(), RowWriter::writePath);
    }
    if ((flags & HAS_CHILDREN) != 0) {
      row.writeNumber(entry.childCount());
    }
    LocalFileRows.writeLocal(row, entry.local(), getReferenceView(entry.view(), flags));
    if ((flags & HAS_COPIES) != 0) {
      row.writeList(entry.copyPaths(), RowWriter::writePath);
    }
    return row.toBytes();
  }

  public Entry decodeEntry(String path, byte[] bytes) throws IOException {
    return readEntry(path, bytes, pendingSets::getDots, directories::getChain);
  }

  /**
   * Decodes a row without the other tables, as from a recovery journal. The result has no pending
   * or departed dots, and its nodes have placeholders for their ancestors.
   */
  public static Entry decodeDetachedEntry(String path, byte[] bytes) throws IOException {
    return readEntry(
        path,
        bytes,
        _ -> DotSet.EMPTY,
        number -> new Chain(null, Link.ofNewNode(FileId.ofRandom("", number), "")));
  }

  private static Entry readEntry(
      String path, byte[] bytes, Function<Hash, DotSet> getDots, ChainSource chains)
      throws IOException {
    RowReader row = new RowReader(bytes, path);
    int flags = row.readInt();
    List<StoredNode> nodes = row.readList(_ -> readNode(row, chains));
    DotSet pending = (flags & HAS_PENDING) != 0 ? getDots.apply(row.readHash()) : DotSet.EMPTY;
    DotSet departed =
        (flags & HAS_DEPARTED) != 0
            ? getDots.apply(row.readHash())
            : (flags & PENDING_IS_DEPARTED) != 0 ? pending : DotSet.EMPTY;
    List<String> shownPaths =
        (flags & HAS_SHOWN_PATHS) != 0 ? row.readList(RowReader::readPath) : List.of();
    List<String> localPaths =
        (flags & HAS_LOCAL_PATHS) != 0 ? row.readList(RowReader::readPath) : shownPaths;
    int childCount = (flags & HAS_CHILDREN) != 0 ? row.readInt() : 0;
    PathView view = Entry.projectNodes(nodes, departed);
    return new Entry(
        path,
        nodes,
        view,
        departed,
        childCount,
        new HomeLinks(pending, shownPaths, localPaths),
        LocalFileRows.readLocal(row, getReferenceView(view, flags)),
        (flags & HAS_COPIES) != 0 ? row.readList(RowReader::readPath) : List.of());
  }

  private void writeNode(RowWriter row, StoredNode node) {
    List<LiveRecord> records = node.state().records();
    boolean hasId = records.isEmpty() || !records.getFirst().getNode().equals(node.id());
    row.writeNumber(
        (node.queued().isEmpty() ? 0 : HAS_QUEUED_STATE)
            | (hasId ? HAS_ID : 0)
            | (node.state().deadDots().isEmpty() ? 0 : HAS_DEAD_DOTS)
            | (node.unappliedKeeps().isEmpty() ? 0 : HAS_UNAPPLIED_KEEPS)
            | (node.isImplied() ? IS_IMPLIED : 0)
            | (node.isDisplaced() ? IS_DISPLACED : 0)
            | (node.state().hasOwnerOnlySource() ? HAS_OWNER_ONLY_SOURCE : 0)
            | (node.isHidden() ? IS_HIDDEN : 0));
    row.writeList(node.published(), this::writeRecord);
    if (!node.queued().isEmpty()) {
      row.writeList(node.queued().records(), this::writeRecord);
      VersionRows.writeDots(row, node.queued().replacedDots());
    }
    if (hasId) {
      VersionRows.writeNode(row, node.id());
    }
    if (!node.state().deadDots().isEmpty()) {
      VersionRows.writeDots(row, node.state().deadDots());
    }
    if (!node.unappliedKeeps().isEmpty()) {
      VersionRows.writeDots(row, node.unappliedKeeps());
    }
    NodePosition position = node.position();
    if (position != null && position.isImplied()) {
      // Its link has the node's own sources, so no vote may hold a number for the whole chain.
      writeChain(row, position.chain());
      RecordRows.writeModes(row, position.modes());
      row.writeNumber(position.distance());
      row.writeList(position.parentChains(), this::writeChainNumber);
    }
    if (node.isDisplaced()) {
      row.writeOptional(node.parent(), VersionRows::writeNode);
    }
  }

  private static StoredNode readNode(RowReader row, ChainSource chains) throws IOException {
    int flags = row.readInt();
    List<LiveRecord> published = row.readList(_ -> readRecord(row, chains));
    QueuedState queued =
        (flags & HAS_QUEUED_STATE) != 0
            ? new QueuedState(row.readList(_ -> readRecord(row, chains)), VersionRows.readDots(row))
            : QueuedState.NONE;
    List<LiveRecord> records = StoredNode.listProjectedRecords(published, queued);
    NodeState state =
        new NodeState(
            (flags & HAS_ID) != 0 || records.isEmpty()
                ? VersionRows.readNode(row)
                : records.getFirst().getNode(),
            records,
            (flags & HAS_DEAD_DOTS) != 0 ? VersionRows.readDots(row) : DotSet.EMPTY,
            (flags & HAS_OWNER_ONLY_SOURCE) != 0);
    DotSet unappliedKeeps =
        (flags & HAS_UNAPPLIED_KEEPS) != 0 ? VersionRows.readDots(row) : DotSet.EMPTY;
    NodePosition position =
        (flags & IS_IMPLIED) != 0
            ? new NodePosition(
                readChain(row, chains),
                RecordRows.readModes(row),
                row.readInt(),
                row.readList(_ -> chains.getChain(row.readNumber())))
            : NodePosition.ofRecords(state);
    FileId parent =
        (flags & IS_DISPLACED) != 0
            ? row.readOptional(VersionRows::readNode)
            : position == null ? null : position.chain().getParentNode();
    return new StoredNode(
        row.getRowPath(),
        published,
        queued,
        state,
        unappliedKeeps,
        position,
        parent,
        (flags & IS_HIDDEN) != 0);
  }

  private void writeRecord(RowWriter row, LiveRecord record) {
    VersionRows.writeDot(row, record.dot());
    row.writeText(record.author());
    row.writeNumber(record.timeMillis());
    VersionRows.writeHolders(row, record.holders());
    writeChain(row, record.chain());
    RecordRows.writeChange(row, record.change(), record.timeMillis());
  }

  private static LiveRecord readRecord(RowReader row, ChainSource chains) throws IOException {
    Dot dot = VersionRows.readDot(row);
    String author = row.readText();
    long timeMillis = row.readNumber();
    return new LiveRecord(
        dot,
        author,
        timeMillis,
        VersionRows.readHolders(row),
        readChain(row, chains),
        RecordRows.readChange(row, timeMillis));
  }

  private void writeChain(RowWriter row, Chain chain) {
    writeChainNumber(row, chain.parent());
    RecordRows.writeLink(row, chain.link(), row.getRowPath());
  }

  private void writeChainNumber(RowWriter row, @Nullable Chain chain) {
    row.writeNumber(directories.getNumber(chain));
  }

  private static Chain readChain(RowReader row, ChainSource chains) throws IOException {
    long number = row.readNumber();
    return new Chain(
        number == DirectoryTable.ROOT_NUMBER ? null : chains.getChain(number),
        RecordRows.readLink(row, row.getRowPath()));
  }

  /** Returns the view that the local file may refer to. It must not depend on another table. */
  private static PathView getReferenceView(PathView view, int flags) {
    return (flags & (HAS_DEPARTED | PENDING_IS_DEPARTED)) == 0 ? view : PathView.EMPTY;
  }
}
