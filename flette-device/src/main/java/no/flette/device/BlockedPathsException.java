package no.flette.device;

import java.io.IOException;
import java.util.List;
import java.util.stream.Collectors;
import no.flette.device.work.BlockedPath;

/** Ends a wait that has covered everything except the paths at which the user must fix an error. */
public final class BlockedPathsException extends IOException {
  private static final long serialVersionUID = 1;
  private static final int MAX_NAMED_PATH_COUNT = 20;

  private final transient List<BlockedPath> paths;

  BlockedPathsException(String folderName, List<BlockedPath> paths) {
    super(
        "folder %s %s at %d blocked path(s): %s"
            .formatted(
                folderName,
                paths.getFirst().kind() == BlockedPath.Kind.UNSAVED
                        || paths.getFirst().kind() == BlockedPath.Kind.WITHHELD
                    ? "may have unacknowledged changes"
                    : "is incomplete",
                paths.size(),
                paths.stream()
                    .limit(
                        paths.getFirst().kind() == BlockedPath.Kind.NO_SPACE
                            ? 1
                            : MAX_NAMED_PATH_COUNT)
                    .map(BlockedPathsException::describePath)
                    .collect(Collectors.joining("; "))));
    this.paths = paths;
  }

  public List<BlockedPath> getPaths() {
    return paths;
  }

  private static String describePath(BlockedPath blocked) {
    return "'%s': %s".formatted(blocked.path().isEmpty() ? "." : blocked.path(), blocked.reason());
  }
}
