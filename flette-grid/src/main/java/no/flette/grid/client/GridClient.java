package no.flette.grid.client;

import static no.flette.grid.placement.Placement.HOLDER_COUNT;

import java.io.Closeable;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import no.flette.core.SharedBudget;
import no.flette.grid.FolderId;
import no.flette.grid.coding.ReedSolomon;
import no.flette.grid.content.BlockMemory;
import no.flette.grid.content.ChunkStore;
import no.flette.grid.content.FolderContent;
import no.flette.grid.content.GridFolderContent;
import no.flette.grid.history.LogSearch;
import no.flette.grid.log.FolderLog;
import no.flette.grid.milestone.FolderMilestones;
import no.flette.grid.milestone.MilestoneContext;
import no.flette.grid.pool.Direction;
import no.flette.grid.pool.ServerPool;
import no.flette.grid.proto.DeviceReport;
import no.flette.grid.reader.SegmentLoader;
import no.flette.grid.transfer.ShareTransfer;
import no.flette.grid.trust.Administrator;
import no.flette.grid.trust.FolderPermissions;
import no.flette.grid.trust.Identity;
import no.flette.grid.trust.MembershipStore;
import no.flette.platform.Environment;
import no.flette.platform.net.Network;
import org.jspecify.annotations.Nullable;

/** A device's connections to the grid, shared by its folders. Confined to the event loop. */
public final class GridClient implements Closeable {
  private record OpenFolder(
      FolderLog log,
      FolderContent content,
      ChunkStore chunks,
      LogSearch search,
      OpenNotices notices,
      FolderMilestones milestones) {}

  private final Environment environment;
  private final Identity identity;
  private final @Nullable Administrator administrator;
  private final MembershipStore membershipStore;
  private final ServerPool pool;
  private final BlockMemory memory;
  private final ReportSender reportSender;
  private final SharedBudget backlogBudget = SegmentLoader.createBacklogBudget();
  private final Map<FolderId, OpenFolder> folders = new LinkedHashMap<>();

  /** Creates a client that is offline. */
  public GridClient(
      Environment environment,
      Network network,
      Identity identity,
      MembershipStore membershipStore) {
    this(environment, network, identity, null, membershipStore);
  }

  /** With an {@code administrator}, the client can read all milestones and archive folders. */
  public GridClient(
      Environment environment,
      Network network,
      Identity identity,
      @Nullable Administrator administrator,
      MembershipStore membershipStore) {
    this.administrator = administrator;
    this.environment = environment;
    this.identity = identity;
    this.membershipStore = membershipStore;
    this.pool = new ServerPool(environment, network, identity.getFingerprint(), membershipStore);
    this.memory = new BlockMemory(environment, Runtime.getRuntime().maxMemory());
    this.reportSender = new ReportSender(pool);
    pool.startLinks();
  }

  /** Starts or stops all network traffic. */
  public void setOnline(boolean isOnline) {
    pool.setOnline(isOnline);
  }

  /** Returns the size of a batch of small files that suits the uplink now. */
  public int getUploadBatchBytes() {
    return pool.getScheduler(Direction.UPLOAD).getUnitBytes();
  }

  /** Returns whether enough holders of every version are reachable, whichever servers they are. */
  public boolean canReadEveryVersion() {
    return pool.getServerCount() - getReachableServerCount()
        <= HOLDER_COUNT - ReedSolomon.FRAGMENT_COUNT;
  }

  public int getReachableServerCount() {
    return pool.listReachableServers().size();
  }

  /** Returns a server's refusal. A revoked device gets no statements, so it learns only this. */
  public Optional<String> findRefusal() {
    return pool.findRefusal();
  }

  /** Gives {@code report} to the reachable servers. Call it periodically. */
  public void sendReport(DeviceReport report) {
    reportSender.sendReport(report);
  }

  /** Returns the folder's log; the same instance on every call. */
  public FolderLog openLog(FolderId folderId) {
    return folders.computeIfAbsent(folderId, this::openFolder).log();
  }

  /** Returns the folder's content store; the same instance on every call. */
  public FolderContent openContent(FolderId folderId) {
    return folders.computeIfAbsent(folderId, this::openFolder).content();
  }

  /** Returns the folder's chunk store; the same instance on every call. */
  public ChunkStore openChunks(FolderId folderId) {
    return folders.computeIfAbsent(folderId, this::openFolder).chunks();
  }

  /** Returns the search of the folder's retained log; the same instance on every call. */
  public LogSearch openSearch(FolderId folderId) {
    return folders.computeIfAbsent(folderId, this::openFolder).search();
  }

  /** Returns the folder's notices of open documents; the same instance on every call. */
  public OpenNotices openNotices(FolderId folderId) {
    return folders.computeIfAbsent(folderId, this::openFolder).notices();
  }

  /** Returns the folder's milestones; the same instance on every call. */
  public FolderMilestones openMilestones(FolderId folderId) {
    return folders.computeIfAbsent(folderId, this::openFolder).milestones();
  }

  /** Closes all connections. Waiting commits and barriers never complete. */
  @Override
  public void close() {
    pool.close();
  }

  private OpenFolder openFolder(FolderId folderId) {
    FolderPermissions permissions =
        new FolderPermissions(identity, administrator, membershipStore, folderId);
    ShareTransfer transfer = new ShareTransfer(pool, permissions, backlogBudget);
    GridFolderLog log = new GridFolderLog(pool, identity, permissions, transfer);
    pool.addListener(log);
    LogSearch search = new GridLogSearch(pool, permissions, transfer, log);
    return new OpenFolder(
        log,
        new GridFolderContent(environment, transfer, memory),
        transfer,
        search,
        new OpenNotices(pool, permissions),
        new FolderMilestones(new MilestoneContext(pool, permissions, transfer), search));
  }
}
