package no.flette.grid.milestone;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import no.flette.grid.FolderId;
import no.flette.grid.format.FormatException;
import no.flette.grid.format.ParsedCheckpoint;
import no.flette.grid.format.SignedCheckpoint;
import no.flette.grid.format.WireTypes;
import no.flette.grid.proto.GetCheckpointHeader;
import no.flette.grid.proto.ListMilestones;
import no.flette.grid.proto.MilestoneList;
import no.flette.grid.proto.MilestoneStatus;
import no.flette.grid.proto.Request;
import no.flette.grid.proto.Response;
import no.flette.grid.proto.Signed;
import no.flette.grid.trust.Checkpoints;
import no.flette.grid.trust.Membership;
import no.flette.platform.Futures;

/** What each answering server reports about one folder's milestones. */
public record MilestoneReports(Map<Integer, MilestoneList> listsByServer) {

  /** Sends a request to the server with a number. */
  public interface Sender {
    CompletableFuture<Response> sendRequest(int serverNumber, Request.Builder request);
  }

  /** Completes when each of {@code servers} has answered or failed. */
  public static CompletableFuture<MilestoneReports> collectReports(
      FolderId folderId, List<Integer> servers, Sender sender) {
    Request.Builder request =
        Request.newBuilder()
            .setFolderId(folderId.value())
            .setListMilestones(ListMilestones.getDefaultInstance());
    Map<Integer, MilestoneList> lists = new TreeMap<>();
    List<CompletableFuture<Void>> answers = new ArrayList<>();
    for (int server : servers) {
      Consumer<Response> addList =
          response -> {
            if (response.hasMilestones()) {
              lists.put(server, response.getMilestones());
            }
          };
      answers.add(Futures.ignoreIoFailure(sender.sendRequest(server, request).thenAccept(addList)));
    }
    return Futures.awaitAll(answers).thenApply(_ -> new MilestoneReports(lists));
  }

  /** Returns the milestones that any server lists, without drafts, oldest first. */
  public List<SignedCheckpoint> listSaved() {
    return streamStatuses()
        .map(MilestoneStatus::getMilestone)
        .distinct()
        .flatMap(MilestoneReports::parseMilestone)
        .filter(milestone -> milestone.isMilestone() && milestone.isVerified())
        .sorted(Comparator.comparingLong(SignedCheckpoint::timeMillis))
        .toList();
  }

  /** Returns the servers that list {@code milestone} with a status that {@code isMatch} accepts. */
  public List<Integer> listServers(SignedCheckpoint milestone, Predicate<MilestoneStatus> isMatch) {
    return listsByServer.entrySet().stream()
        .filter(server ->
            server.getValue().getEntriesList().stream()
                .anyMatch(status ->
                    status.getMilestone().equals(milestone.signed()) && isMatch.test(status)))
        .map(Map.Entry::getKey)
        .toList();
  }

  /**
   * Returns whether most servers have answered, and {@code milestone} has expired on the clock of
   * each. One right clock therefore keeps it.
   */
  public boolean isExpired(SignedCheckpoint milestone, Membership membership) {
    return 2 * listsByServer.size() > membership.listServers().size()
        && listsByServer.values().stream()
            .allMatch(list -> list.getWallMillis() >= milestone.getExpiryMillis())
        && listServers(milestone, status -> !status.getIsExpired()).isEmpty();
  }

  /** Returns whether most servers have known the release of {@code milestone} for a day. */
  public boolean isReleased(SignedCheckpoint milestone, Membership membership) {
    ByteString id = WireTypes.toProto(milestone.id());
    return membership.getMilestoneReleases(milestone.folder()).containsKey(milestone.id())
        && 2
                * listsByServer.values().stream()
                    .filter(list -> list.getReleasedIdsList().contains(id))
                    .count()
            > membership.listServers().size();
  }

  /** Reads the header of {@code milestone} from the first of its servers that returns it. */
  public CompletableFuture<ParsedCheckpoint> fetchHeader(
      SignedCheckpoint milestone, Sender sender) {
    CompletableFuture<ParsedCheckpoint> result =
        failedFuture(new IOException("no server lists milestone " + milestone.id()));
    for (int server : listServers(milestone, _ -> true)) {
      result =
          result.exceptionallyCompose(error -> {
            var _ = Futures.requireIoException(error);
            return sender
                .sendRequest(server, createHeaderRequest(milestone))
                .thenCompose(response ->
                    Futures.startOperation(() ->
                        completedFuture(
                            ParsedCheckpoint.parseCheckpoint(
                                milestone, response.getCheckpointHeader()))));
          });
    }
    return result;
  }

  public static Request.Builder createHeaderRequest(SignedCheckpoint milestone) {
    return Request.newBuilder()
        .setFolderId(milestone.folder().value())
        .setGetCheckpointHeader(
            GetCheckpointHeader.newBuilder().setCheckpointId(WireTypes.toProto(milestone.id())));
  }

  private Stream<MilestoneStatus> streamStatuses() {
    return listsByServer.values().stream().flatMap(list -> list.getEntriesList().stream());
  }

  private static Stream<SignedCheckpoint> parseMilestone(Signed signed) {
    try {
      return Stream.of(Checkpoints.parseCheckpoint(signed));
    } catch (FormatException _) {
      return Stream.empty(); // One server's malformed entry must not hide the others.
    }
  }
}
