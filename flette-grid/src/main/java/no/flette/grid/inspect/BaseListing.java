package no.flette.grid.inspect;

import java.io.UncheckedIOException;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import no.flette.core.DotSet;
import no.flette.core.Hash;
import no.flette.grid.FolderId;
import no.flette.grid.checkpoint.CheckpointEvidence;
import no.flette.grid.format.FormatException;
import no.flette.grid.format.ParsedCheckpoint;
import no.flette.grid.format.SignedCheckpoint;
import no.flette.grid.format.WireTypes;
import no.flette.grid.proto.CheckpointStatus;
import no.flette.grid.proto.GetCheckpointHeader;
import no.flette.grid.proto.ListCheckpoints;
import no.flette.grid.proto.Request;
import no.flette.grid.trust.Checkpoints;

/** Finds one folder's newest bases, and the checkpoints beyond them, among all servers. */
final class BaseListing {
  private final InspectionLinks links;
  private final FolderId folderId;
  private final Map<Hash, ParsedCheckpoint> checkpoints = new LinkedHashMap<>();
  private final Map<Hash, ParsedCheckpoint> bases = new LinkedHashMap<>();

  // The checkpoints that any server, even a single one, has listed as its base.
  private final Set<Hash> claimedBaseIds = new HashSet<>();
  private final Set<Integer> failedServers = new TreeSet<>();

  BaseListing(InspectionLinks links, FolderId folderId) {
    this.links = links;
    this.folderId = folderId;
  }

  /** Asks the servers again. A server that fails adds nothing. */
  CompletableFuture<Void> refreshBases() {
    List<Integer> servers = links.listNumbers();
    return links
        .sendToEach(
            servers, _ -> createRequest().setListCheckpoints(ListCheckpoints.getDefaultInstance()))
        .thenCompose(answers -> {
          List<List<CheckpointStatus>> listings =
              answers.stream()
                  .map(answer -> answer.response().getCheckpoints().getEntriesList())
                  .toList();
          CompletableFuture<Void> result = CompletableFuture.completedFuture(null);
          for (int index = 0; index < servers.size(); index++) {
            int server = servers.get(index);
            if (answers.get(index).isFailure()) {
              failedServers.add(server);
            }
            for (CheckpointStatus status : listings.get(index)) {
              result = result.thenCompose(_ -> readHeader(server, status));
            }
          }
          return result.thenRun(() -> selectBases(listings));
        });
  }

  /** Returns the servers that have failed to answer a refresh. */
  Set<Integer> getFailedServers() {
    return failedServers;
  }

  /** Returns each server's base unless it is superseded, and the newest verified checkpoints. */
  List<ParsedCheckpoint> listNeededCheckpoints() {
    return Stream.concat(
            checkpoints.values().stream()
                .filter(parsed -> claimedBaseIds.contains(parsed.getId()) && !isSuperseded(parsed)),
            listNewerCheckpoints().stream().filter(parsed -> parsed.checkpoint().isVerified()))
        .distinct()
        .toList();
  }

  List<ParsedCheckpoint> listCurrentBases() {
    return bases.values().stream().filter(base -> !isSuperseded(base)).toList();
  }

  boolean isSuperseded(ParsedCheckpoint base) {
    return bases.values().stream().anyMatch(other -> other.supersedesCheckpoint(base));
  }

  /** Returns whether servers may have dropped the segment with {@code dots}. */
  boolean coversDots(DotSet dots) {
    return bases.values().stream().anyMatch(base -> base.vector().containsAll(dots));
  }

  /**
   * Returns the newest verified and unverified checkpoints for which {@link #isAboveBases} holds.
   */
  List<ParsedCheckpoint> listNewerCheckpoints() {
    return checkpoints.values().stream()
        .filter(this::isAboveBases)
        .collect(Collectors.partitioningBy(parsed -> parsed.checkpoint().isVerified()))
        .values()
        .stream()
        .flatMap(group -> ParsedCheckpoint.removeSuperseded(group).stream())
        .toList();
  }

  /**
   * Returns whether servers must have all content of {@code checkpoint}, although it is no base.
   */
  boolean isAboveBases(ParsedCheckpoint checkpoint) {
    return !bases.containsKey(checkpoint.getId())
        && checkpoint.vector().containsAll(ParsedCheckpoint.collectDots(listCurrentBases()));
  }

  private void selectBases(List<List<CheckpointStatus>> listings) {
    for (ParsedCheckpoint parsed : checkpoints.values()) {
      CheckpointEvidence evidence =
          CheckpointEvidence.collectEvidence(parsed.checkpoint(), listings);
      // The last server that remembers an unreadable base reveals a loss.
      if (evidence.isBaseOfTwoServers()
          || (!evidence.isReadable() && evidence.countServers(CheckpointStatus::getIsBase) > 0)) {
        bases.put(parsed.getId(), parsed);
      }
    }
  }

  private CompletableFuture<Void> readHeader(int server, CheckpointStatus status) {
    SignedCheckpoint checkpoint;
    try {
      checkpoint = Checkpoints.parseCheckpoint(status.getCheckpoint());
    } catch (FormatException failure) {
      return CompletableFuture.failedFuture(failure);
    }
    if (status.getIsBase()) {
      claimedBaseIds.add(checkpoint.id());
    }
    if (checkpoints.containsKey(checkpoint.id())) {
      return CompletableFuture.completedFuture(null);
    }
    GetCheckpointHeader.Builder request =
        GetCheckpointHeader.newBuilder().setCheckpointId(WireTypes.toProto(checkpoint.id()));
    return links
        .sendToEach(List.of(server), _ -> createRequest().setGetCheckpointHeader(request))
        .thenAccept(answers -> {
          try {
            if (!answers.getFirst().isFailure()) {
              checkpoints.put(
                  checkpoint.id(),
                  ParsedCheckpoint.parseCheckpoint(
                      checkpoint, answers.getFirst().response().getCheckpointHeader()));
            } else if (status.getIsBase()) {
              failedServers.add(server);
            }
          } catch (FormatException failure) {
            throw new UncheckedIOException(failure);
          }
        });
  }

  private Request.Builder createRequest() {
    return Request.newBuilder().setFolderId(folderId.value());
  }
}
