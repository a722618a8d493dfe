package no.flette.grid.checkpoint;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import no.flette.core.CheckpointEntry;
import no.flette.core.ChunkRef;
import no.flette.core.DotSet;
import no.flette.core.ServerSet;
import no.flette.grid.coding.FolderKeys;
import no.flette.grid.coding.Pack;
import no.flette.grid.coding.PackBuilder;
import no.flette.grid.format.ChunkSalts;
import no.flette.grid.format.LatestDot;
import no.flette.grid.format.PageCodec;
import no.flette.grid.format.ParsedCheckpoint;
import no.flette.grid.format.SignedCheckpoint;
import no.flette.grid.pool.TransferOrder;
import no.flette.grid.transfer.ShareTransfer;
import no.flette.platform.Environment;
import no.flette.platform.Lane;

/** Stores entries as entry pages and reference pages. At most one pack of pages is in memory. */
public final class PageUpload {
  private static final int TARGET_PAGE_BYTES = 256 << 10;
  private static final int PAGE_COUNT_PER_PACK = 4;

  /** Starts the packs of the pages. Thread-safe. */
  public interface PackFactory {
    PackBuilder createBuilder(RandomGenerator random, FolderKeys keys) throws IOException;
  }

  /** The first and the last path of an entry page. */
  public record Span(String firstPath, String lastPath) {}

  /** The encoding of some pages. The reference pack is empty if no version has content. */
  private record EncodedPages(
      Pack entryPack,
      Pack referencePack,
      List<List<ChunkRef>> entryPages,
      List<List<ChunkRef>> referencePages) {}

  private final Environment environment;
  private final ShareTransfer transfer;
  private final PackFactory packFactory;
  private final FolderKeys keys;
  private final List<List<ChunkRef>> entryPages = new ArrayList<>();
  private final List<List<ChunkRef>> referencePages = new ArrayList<>();
  private final List<Span> spans = new ArrayList<>();
  private List<List<CheckpointEntry>> unsentPages = new ArrayList<>();
  private long lastPageBytes;
  private long entryCount;
  private ServerSet holders;

  public PageUpload(Environment environment, ShareTransfer transfer, PackFactory packFactory)
      throws IOException {
    this.environment = environment;
    this.transfer = transfer;
    this.packFactory = packFactory;
    this.keys = transfer.getKeys();
    this.holders = transfer.choosePlacement(ServerSet.EMPTY);
  }

  /** The entries between two calls of {@link #uploadPages} must be in index order. */
  public void addEntry(CheckpointEntry entry) {
    if (unsentPages.isEmpty() || lastPageBytes >= TARGET_PAGE_BYTES) {
      unsentPages.add(new ArrayList<>());
      lastPageBytes = 0;
    }
    unsentPages.getLast().add(entry);
    lastPageBytes += PageCodec.estimateBytes(entry);
    entryCount++;
  }

  public boolean isPackFull() {
    return unsentPages.size() >= PAGE_COUNT_PER_PACK && lastPageBytes >= TARGET_PAGE_BYTES / 2;
  }

  /** Completes when 10 servers hold the entries so far. */
  public CompletableFuture<Void> uploadPages() {
    List<List<CheckpointEntry>> pages = unsentPages;
    unsentPages = new ArrayList<>();
    pages.forEach(page -> spans.add(new Span(page.getFirst().path(), page.getLast().path())));
    return environment
        .scheduler()
        .offloadWork(Lane.BULK, () -> encodePages(pages))
        .thenCompose(encoded -> {
          entryPages.addAll(encoded.entryPages());
          referencePages.addAll(encoded.referencePages());
          return storePack(encoded.entryPack())
              .thenCompose(_ -> storePack(encoded.referencePack()));
        });
  }

  /** Stores {@code pack} on the holders of the pages. */
  public CompletableFuture<Void> storePack(Pack pack) {
    return pack.getRange().length() == 0
        ? CompletableFuture.completedFuture(null)
        : transfer
            .storePack(TransferOrder.ofMetadata(Lane.BULK), pack, holders)
            .thenAccept(stored -> holders = stored);
  }

  public ByteString encodeHeader(DotSet vector, Map<String, LatestDot> latestDotsByDevice) {
    return ParsedCheckpoint.encodeHeader(vector, referencePages, entryPages, latestDotsByDevice);
  }

  public List<Span> listSpans() {
    return List.copyOf(spans);
  }

  public long getEntryCount() {
    return entryCount;
  }

  public ServerSet getHolders() {
    return holders;
  }

  /** Completes when 10 servers hold {@code checkpoint} and their shares of its pages. */
  public CompletableFuture<ServerSet> putCheckpoint(
      SignedCheckpoint checkpoint, ByteString header) {
    return transfer.writeQuorum(
        Lane.BULK,
        holders,
        attempt ->
            transfer
                .createSteps(attempt, Lane.BULK, holders)
                .putCheckpoint(checkpoint.signed(), header));
  }

  private EncodedPages encodePages(List<List<CheckpointEntry>> pages) throws IOException {
    PackBuilder entryPack = packFactory.createBuilder(environment.random(), keys);
    PackBuilder referencePack =
        packFactory.createBuilder(environment.random(), PageCodec.PUBLIC_KEYS);
    List<List<ChunkRef>> entryChunks = new ArrayList<>();
    List<List<ChunkRef>> referenceChunks = new ArrayList<>();
    for (List<CheckpointEntry> page : pages) {
      byte[] salted = ChunkSalts.insertSalts(PageCodec.encodeEntries(page), environment.random());
      entryChunks.add(entryPack.appendSplit(salted));
      List<PageCodec.ReferenceGroup> groups = PageCodec.listReferences(page);
      if (!groups.isEmpty()) {
        referenceChunks.add(referencePack.appendSplit(PageCodec.encodeReferences(groups)));
      }
    }
    return new EncodedPages(
        entryPack.buildPack(), referencePack.buildPack(), entryChunks, referenceChunks);
  }
}
