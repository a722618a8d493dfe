package no.flette.grid.backup;

import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import no.flette.core.ChunkRef;
import no.flette.core.CommittedSegment;
import no.flette.core.Content;
import no.flette.core.DotSet;
import no.flette.core.Hash;
import no.flette.core.Item;
import no.flette.core.LiveRecord;
import no.flette.core.Segment;
import no.flette.core.Version;
import no.flette.grid.content.ChunkLayout;
import no.flette.grid.content.ChunkStore.ChunkRead;
import no.flette.grid.content.FolderContent;
import no.flette.grid.format.FactoredSegment;
import no.flette.grid.format.ParsedCheckpoint;
import no.flette.grid.format.SignedCommit;
import no.flette.grid.history.PathChange;
import no.flette.platform.AsyncLoop;
import no.flette.platform.Errors;
import no.flette.platform.Futures;
import no.flette.platform.Scheduler;

/**
 * Finds the file chunks that segments or a checkpoint refer to and that are not stored. A part that
 * fails is reported, and does not stop the others.
 */
final class ContentWalk {
  private static final int CONCURRENT_MANIFEST_COUNT = 8;
  private static final int CONCURRENT_BATCH_COUNT = 8;
  private static final int MAX_BATCH_CHUNK_COUNT = 1024;

  /**
   * Limits the chunk lists in memory to those of about this many bytes of files, or of one file.
   */
  private static final int MAX_GROUP_MEBIBYTES = 16 << 10;

  /** Handles the chunks that are not stored. */
  interface MissingChunkHandler {
    /** Returns the failures by plaintext hash. A failure of the future itself ends the walk. */
    CompletableFuture<Map<Hash, IOException>> handleChunks(List<ChunkRead> reads);
  }

  /** Receives a problem with the commit that has {@code dots}, or with a checkpoint's vector. */
  interface ProblemListener {
    void onProblem(DotSet dots, String message);
  }

  private record FileVersion(DotSet dots, String path, Version version, Content content) {}

  private final Scheduler scheduler;
  private final Predicate<Hash> isStored;
  private final HistoryReader reader;
  private final MissingChunkHandler handler;

  ContentWalk(
      Scheduler scheduler,
      Predicate<Hash> isStored,
      HistoryReader reader,
      MissingChunkHandler handler) {
    this.scheduler = scheduler;
    this.isStored = isStored;
    this.reader = reader;
    this.handler = handler;
  }

  CompletableFuture<Void> walkCommits(List<SignedCommit> commits, ProblemListener listener) {
    List<FileVersion> files = new ArrayList<>();
    Iterator<CompletableFuture<FactoredSegment>> segments = reader.readSegments(commits).iterator();
    List<CompletableFuture<Void>> reads = new ArrayList<>();
    for (SignedCommit commit : commits) {
      reads.add(
          Futures.recoverFromFailure(
              segments.next().thenAccept(segment -> addFiles(commit, segment.additions(), files)),
              error ->
                  listener.onProblem(
                      commit.getDots(), describeProblem("segment " + commit.firstDot(), error))));
    }
    return Futures.awaitAll(reads).thenCompose(_ -> walkFiles(files, listener));
  }

  CompletableFuture<Void> walkCheckpoint(ParsedCheckpoint checkpoint, ProblemListener listener) {
    return AsyncLoop.runForEach(
        scheduler,
        IntStream.range(0, checkpoint.entryPages().size()).boxed().toList(),
        1,
        pageIndex -> walkPage(checkpoint, pageIndex, listener));
  }

  CompletableFuture<Void> walkVersions(
      List<Map.Entry<String, Version>> versions, ProblemListener listener) {
    List<FileVersion> files = new ArrayList<>();
    versions.forEach(entry -> addVersion(DotSet.EMPTY, entry.getKey(), entry.getValue(), files));
    return walkFiles(files, listener);
  }

  /** Returns the failures among {@code results}, which has one future for each of {@code reads}. */
  static CompletableFuture<Map<Hash, IOException>> collectErrors(
      List<ChunkRead> reads, List<CompletableFuture<byte[]>> results) {
    Map<Hash, IOException> errorsByHash = new HashMap<>();
    List<CompletableFuture<Void>> outcomes = new ArrayList<>();
    for (int index = 0; index < reads.size(); index++) {
      Hash hash = reads.get(index).chunk().hash();
      outcomes.add(
          Futures.recoverFromFailure(results.get(index), error -> errorsByHash.put(hash, error)));
    }
    return Futures.awaitAll(outcomes).thenApply(_ -> errorsByHash);
  }

  static String describeProblem(String part, IOException error) {
    return part + ": " + Errors.describeError(error);
  }

  private CompletableFuture<Void> walkPage(
      ParsedCheckpoint checkpoint, int pageIndex, ProblemListener listener) {
    List<FileVersion> files = new ArrayList<>();
    String part = "page %d of checkpoint %s".formatted(pageIndex, checkpoint.getId());
    return Futures.recoverFromFailure(
            reader
                .readPage(checkpoint, pageIndex)
                .thenAccept(entries ->
                    entries.stream()
                        .flatMap(entry -> entry.state().live().stream())
                        .forEach(record -> addFile(checkpoint.vector(), record, files))),
            error -> listener.onProblem(checkpoint.vector(), describeProblem(part, error)))
        .thenCompose(_ -> walkFiles(files, listener));
  }

  private static void addFiles(SignedCommit commit, Segment segment, List<FileVersion> files) {
    CommittedSegment committed = new CommittedSegment(segment, commit.device(), commit.holders());
    DotSet dots = commit.getDots();
    for (int index = 0; index < segment.records().size(); index++) {
      addFile(dots, PathChange.ofRecord(committed, index).record(), files);
    }
  }

  private static void addFile(DotSet dots, LiveRecord record, List<FileVersion> files) {
    Version version = record.findVersion();
    if (version != null) {
      addVersion(dots, record.chain().getPath(), version, files);
    }
  }

  private static void addVersion(
      DotSet dots, String path, Version version, List<FileVersion> files) {
    if (version.item() instanceof Item.File file) {
      files.add(new FileVersion(dots, path, version, file.content()));
    }
  }

  private CompletableFuture<Void> walkFiles(List<FileVersion> files, ProblemListener listener) {
    return AsyncLoop.runForEach(
        scheduler,
        ChunkLayout.groupElements(
            files, file -> (int) (file.content().size() >> 20), MAX_GROUP_MEBIBYTES),
        1,
        group -> walkGroup(group.elements(), listener));
  }

  private CompletableFuture<Void> walkGroup(List<FileVersion> files, ProblemListener listener) {
    List<Map.Entry<FileVersion, List<ChunkRef>>> chunkLists = new ArrayList<>();
    Map<Hash, ChunkRead> missingByHash = new LinkedHashMap<>();
    Map<Hash, IOException> errorsByHash = new HashMap<>();
    return AsyncLoop.runForEach(
            scheduler,
            files,
            CONCURRENT_MANIFEST_COUNT,
            file ->
                Futures.recoverFromFailure(
                    reader
                        .readChunkList(file.content(), file.version().holders())
                        .thenAccept(chunks -> {
                          chunkLists.add(Map.entry(file, chunks));
                          HistoryReader.listReads(chunks, file.version().holders()).stream()
                              .filter(read -> !isStored.test(read.chunk().hash()))
                              .forEach(read -> missingByHash.put(read.chunk().hash(), read));
                        }),
                    error -> reportFile(file, error, listener)))
        .thenCompose(_ -> handleChunks(List.copyOf(missingByHash.values()), errorsByHash))
        .thenRun(() ->
            chunkLists.forEach(list ->
                list.getValue().stream()
                    .flatMap(chunk -> Stream.ofNullable(errorsByHash.get(chunk.hash())))
                    .findFirst()
                    .ifPresent(error -> reportFile(list.getKey(), error, listener))));
  }

  private CompletableFuture<Void> handleChunks(
      List<ChunkRead> reads, Map<Hash, IOException> errorsByHash) {
    int maxBytes = FolderContent.MAX_BATCH_BYTES;
    return AsyncLoop.runForEach(
        scheduler,
        ChunkLayout.groupElements(
            reads,
            read -> Math.max(read.chunk().size(), maxBytes / MAX_BATCH_CHUNK_COUNT),
            maxBytes),
        CONCURRENT_BATCH_COUNT,
        batch -> handler.handleChunks(batch.elements()).thenAccept(errorsByHash::putAll));
  }

  private static void reportFile(FileVersion file, IOException error, ProblemListener listener) {
    String part =
        "'%s' as saved at %s"
            .formatted(file.path(), Instant.ofEpochMilli(file.version().timeMillis()));
    listener.onProblem(file.dots(), describeProblem(part, error));
  }
}
