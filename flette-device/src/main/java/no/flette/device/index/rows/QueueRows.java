package no.flette.device.index.rows;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import no.flette.core.Dot;
import no.flette.core.NodeOperation;
import no.flette.core.PathView;
import no.flette.device.index.store.RowReader;
import no.flette.device.index.store.RowWriter;
import no.flette.device.proto.OutboxCommitProto;
import no.flette.grid.format.FormatException;
import no.flette.platform.Lane;

/** The encodings of the {@code QueueTable}. docs/formats/device-state.md has the layout. */
public final class QueueRows {
  private static final List<SpooledFile.Kind> SPOOL_KINDS = List.of(SpooledFile.Kind.values());

  private QueueRows() {}

  public static byte[] encodeOperation(QueuedOperation queued) {
    NodeOperation operation = queued.operation();
    RowWriter row = new RowWriter();
    row.writeSignedNumber(operation.timeMillis());
    RecordRows.writeChain(row, operation.chain());
    RecordRows.writeChange(row, operation.change(), operation.timeMillis());
    VersionRows.writeDots(row, operation.base());
    VersionRows.writeDots(row, operation.predecessors());
    row.writeOptional(operation.sourcePath(), RowWriter::writeText);
    row.writeNumber(operation.sequence() - queued.unitSequence());
    row.writeNumber(queued.lane() == Lane.BULK ? 1 : 0);
    row.writeList(queued.dependencies(), RowWriter::writeNumber);
    row.writeOptional(queued.spooled(), QueueRows::writeSpooled);
    VersionRows.writeHolders(row, queued.holders());
    LocalFileRows.writeLocal(row, queued.previousRow(), PathView.EMPTY);
    return row.toBytes();
  }

  public static QueuedOperation decodeOperation(long sequence, byte[] bytes) throws IOException {
    RowReader row = new RowReader(bytes);
    long timeMillis = row.readSignedNumber();
    NodeOperation operation =
        new NodeOperation(
            sequence,
            timeMillis,
            RecordRows.readChain(row),
            RecordRows.readChange(row, timeMillis),
            VersionRows.readDots(row),
            VersionRows.readDots(row),
            row.readOptional(RowReader::readText));
    return new QueuedOperation(
        operation.toEncodable(), // Earlier releases could store a chain that repeats a node.
        sequence - row.readNumber(),
        row.readNumber() == 1 ? Lane.BULK : Lane.INTERACTIVE,
        row.readList(RowReader::readNumber),
        row.readOptional(QueueRows::readSpooled),
        VersionRows.readHolders(row),
        LocalFileRows.readLocal(row, PathView.EMPTY));
  }

  public static byte[] encodeCommit(OutboxCommit commit) {
    OutboxCommitProto.Builder proto =
        OutboxCommitProto.newBuilder()
            .setCommit(commit.commit())
            .addAllPaths(commit.paths())
            .addAllOperationSequences(commit.operationSequences());
    Dot firstDot = commit.firstDot();
    if (firstDot != null) {
      proto.setReplicaId(firstDot.replicaId()).setFirstCounter(firstDot.counter());
    }
    commit
        .legacySaves()
        .forEach(file -> proto.addLegacySaves(ByteString.copyFrom(encodeSpooled(file))));
    return proto.build().toByteArray();
  }

  public static OutboxCommit decodeCommit(long sequence, byte[] bytes) throws IOException {
    OutboxCommitProto proto = OutboxCommitProto.parseFrom(bytes);
    List<SpooledFile> legacySaves = new ArrayList<>();
    for (ByteString save : proto.getLegacySavesList()) {
      legacySaves.add(readSpooled(new RowReader(save.toByteArray())));
    }
    return new OutboxCommit(
        sequence,
        proto.getCommit(),
        proto.getPathsList(),
        proto.getOperationSequencesList(),
        proto.getFirstCounter() == 0
            ? null
            : new Dot(proto.getReplicaId(), proto.getFirstCounter()),
        legacySaves);
  }

  public static byte[] encodeSpooled(SpooledFile file) {
    RowWriter row = new RowWriter();
    writeSpooled(row, file);
    return row.toBytes();
  }

  public static SpooledFile readSpooled(RowReader row) throws IOException {
    return new SpooledFile(
        row.readText(),
        row.readText(),
        LocalFileRows.readSnapshot(row, null),
        row.readOptional(RowReader::readText),
        SPOOL_KINDS.get(
            (int)
                FormatException.checkRange(
                    "spool kind", row.readNumber(), 0, SPOOL_KINDS.size() - 1)));
  }

  private static void writeSpooled(RowWriter row, SpooledFile file) {
    row.writeText(file.path());
    row.writeText(file.spoolPath());
    LocalFileRows.writeSnapshot(row, file.snapshot(), null);
    row.writeOptional(file.diskName(), RowWriter::writeText);
    row.writeNumber(SPOOL_KINDS.indexOf(file.kind()));
  }
}
