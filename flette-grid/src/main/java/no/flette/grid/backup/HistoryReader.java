package no.flette.grid.backup;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import no.flette.core.CheckpointEntry;
import no.flette.core.ChunkRef;
import no.flette.core.Content;
import no.flette.core.DotSet;
import no.flette.core.ServerSet;
import no.flette.grid.content.ChunkStore.ChunkRead;
import no.flette.grid.format.BaseVector;
import no.flette.grid.format.ChunkSalts;
import no.flette.grid.format.FactoredSegment;
import no.flette.grid.format.ManifestCodec;
import no.flette.grid.format.PageCodec;
import no.flette.grid.format.ParsedCheckpoint;
import no.flette.grid.format.SegmentCodec;
import no.flette.grid.format.SignedCommit;
import no.flette.grid.proto.BackupCommits;
import no.flette.grid.proto.Signed;
import no.flette.grid.reader.SegmentLoader;
import no.flette.grid.transfer.ShareTransfer;
import no.flette.grid.trust.Commits;
import no.flette.platform.Lane;
import no.flette.platform.Scheduler;

/** Decodes segments, pages and manifests from the chunks of a grid or of a backup. */
final class HistoryReader {
  private static final int MAX_CACHED_VECTOR_COUNT = 16;

  /** Returns the verified plaintext of each chunk. */
  interface ChunkSource {
    List<CompletableFuture<byte[]>> readChunks(List<ChunkRead> reads);
  }

  private interface Decoder<T> {
    T decodeBytes(byte[] bytes) throws IOException;
  }

  private final Scheduler scheduler;
  private final ChunkSource source;
  private final SequencedMap<List<ChunkRef>, CompletableFuture<DotSet>> vectors =
      new LinkedHashMap<>();

  HistoryReader(Scheduler scheduler, ChunkSource source) {
    this.scheduler = scheduler;
    this.source = source;
  }

  static List<ChunkRead> listReads(List<ChunkRef> chunks, ServerSet holders) {
    return chunks.stream().map(chunk -> new ChunkRead(chunk, holders)).toList();
  }

  /** Reads the bodies of {@code commits} in one batch, and returns a future for each. */
  List<CompletableFuture<FactoredSegment>> readSegments(List<SignedCommit> commits) {
    Iterator<CompletableFuture<byte[]>> chunks =
        source
            .readChunks(
                commits.stream()
                    .flatMap(commit -> listReads(commit.body(), commit.holders()).stream())
                    .toList())
            .iterator();
    List<CompletableFuture<FactoredSegment>> segments = new ArrayList<>();
    for (SignedCommit commit : commits) {
      segments.add(
          decodeChunks(
                  chunks,
                  commit.body().size(),
                  bytes -> SegmentCodec.parseSegment(ChunkSalts.removeSalts(bytes)))
              .thenCompose(parsed ->
                  readVector(parsed.baseChunks(), commit.holders())
                      .thenCompose(base ->
                          scheduler.offloadWork(
                              Lane.BULK, () -> SegmentLoader.decodeBody(commit, parsed, base)))));
    }
    return segments;
  }

  CompletableFuture<List<CheckpointEntry>> readPage(ParsedCheckpoint checkpoint, int pageIndex) {
    return readObject(
        checkpoint.entryPages().get(pageIndex),
        checkpoint.checkpoint().holders(),
        bytes -> PageCodec.decodeEntries(ChunkSalts.removeSalts(bytes), checkpoint.vector()));
  }

  /** Returns the chunks of a file, from its manifest if it has one. */
  CompletableFuture<List<ChunkRef>> readChunkList(Content content, ServerSet holders) {
    return content.manifestRanges().isEmpty()
        ? completedFuture(content.chunks())
        : readObject(content.chunks(), holders, ManifestCodec::decodeManifest);
  }

  CompletableFuture<List<SignedCommit>> readCommits(BackupCatalog.Block block) {
    return readObject(
        block.chunks(),
        ServerSet.EMPTY,
        bytes -> {
          List<SignedCommit> commits = new ArrayList<>();
          for (Signed signed : BackupCommits.parseFrom(bytes).getCommitsList()) {
            commits.add(Commits.parseCommit(signed));
          }
          return commits;
        });
  }

  CompletableFuture<ParsedCheckpoint> readHeader(BackupCatalog.Base base) {
    return readObject(
        base.header(),
        ServerSet.EMPTY,
        bytes -> ParsedCheckpoint.parseHeader(base.checkpoint(), ByteString.copyFrom(bytes)));
  }

  private CompletableFuture<DotSet> readVector(List<ChunkRef> chunks, ServerSet holders) {
    if (chunks.isEmpty()) {
      return completedFuture(DotSet.EMPTY);
    }
    if (vectors.size() > MAX_CACHED_VECTOR_COUNT) {
      vectors.pollFirstEntry();
    }
    return vectors.computeIfAbsent(
        chunks, _ -> readObject(chunks, holders, BaseVector::decodeDots));
  }

  private <T> CompletableFuture<T> readObject(
      List<ChunkRef> chunks, ServerSet holders, Decoder<T> decoder) {
    return decodeChunks(
        source.readChunks(listReads(chunks, holders)).iterator(), chunks.size(), decoder);
  }

  private <T> CompletableFuture<T> decodeChunks(
      Iterator<CompletableFuture<byte[]>> chunks, int count, Decoder<T> decoder) {
    return ShareTransfer.concatenateChunks(chunks, count)
        .thenCompose(bytes ->
            scheduler.offloadWork(Lane.BULK, () -> decoder.decodeBytes(bytes.toByteArray())));
  }
}
