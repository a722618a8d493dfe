package no.flette.grid.inspect;

import java.io.UncheckedIOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import no.flette.core.DotSet;
import no.flette.core.Hash;
import no.flette.grid.FolderId;
import no.flette.grid.format.FormatException;
import no.flette.grid.format.ParsedCheckpoint;
import no.flette.grid.format.SignedCheckpoint;
import no.flette.grid.format.WireTypes;
import no.flette.grid.proto.CheckpointStatus;
import no.flette.grid.proto.GetCheckpointHeader;
import no.flette.grid.proto.ListCheckpoints;
import no.flette.grid.proto.Request;
import no.flette.grid.trust.Checkpoints;

/** Finds one folder's newest base checkpoints among all servers. */
final class BaseListing {
  private final InspectionLinks links;
  private final FolderId folderId;
  private final Map<Hash, ParsedCheckpoint> bases = new LinkedHashMap<>();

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
          CompletableFuture<Void> result = CompletableFuture.completedFuture(null);
          for (int index = 0; index < servers.size(); index++) {
            int server = servers.get(index);
            for (CheckpointStatus status :
                answers.get(index).response().getCheckpoints().getEntriesList()) {
              if (status.getIsBase()) {
                result = result.thenCompose(_ -> readBase(server, status));
              }
            }
          }
          return result;
        });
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

  private CompletableFuture<Void> readBase(int server, CheckpointStatus status) {
    SignedCheckpoint checkpoint;
    try {
      checkpoint = Checkpoints.parseCheckpoint(status.getCheckpoint());
    } catch (FormatException failure) {
      return CompletableFuture.failedFuture(failure);
    }
    if (bases.containsKey(checkpoint.id())) {
      return CompletableFuture.completedFuture(null);
    }
    GetCheckpointHeader.Builder request =
        GetCheckpointHeader.newBuilder().setCheckpointId(WireTypes.toProto(checkpoint.id()));
    return links
        .sendToEach(List.of(server), _ -> createRequest().setGetCheckpointHeader(request))
        .thenAccept(answers -> {
          try {
            if (!answers.getFirst().isFailure()) {
              bases.put(
                  checkpoint.id(),
                  ParsedCheckpoint.parseCheckpoint(
                      checkpoint, answers.getFirst().response().getCheckpointHeader()));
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
