package no.flette.grid.history;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import no.flette.core.Hash;
import no.flette.core.Item;
import no.flette.core.Permissions;
import no.flette.core.Version;

/**
 * The paths of the owner-only files on all pages of a tree, as hashes. The versions of a conflict
 * share that restriction, and can be on different pages.
 */
public final class RestrictedPaths {
  private final LongStream.Builder hashes = LongStream.builder();
  private long[] sortedHashes = {};

  public void addPage(PointInTime.Page page) {
    page.versionsByPath()
        .forEach((path, versions) -> {
          if (versions.stream()
              .anyMatch(version ->
                  version.item() instanceof Item.File file && file.permissions().isOwnerOnly())) {
            hashes.add(hashPath(path));
          }
        });
    if (page.nextPath() == null) {
      sortedHashes = hashes.build().sorted().toArray();
    }
  }

  /** Restricts the files at those paths. Has no effect until the last page is added. */
  public void restrictFiles(Map<String, List<Version>> versionsByPath) {
    if (sortedHashes.length > 0) {
      versionsByPath.replaceAll((path, versions) ->
          Arrays.binarySearch(sortedHashes, hashPath(path)) < 0
              ? versions
              : versions.stream()
                  .map(RestrictedPaths::restrictFile)
                  .collect(Collectors.toCollection(ArrayList::new)));
    }
  }

  private static Version restrictFile(Version version) {
    return version.item() instanceof Item.File file
        ? version.withPermissions(
            Permissions.of(file.permissions().bits() | Permissions.OWNER_ONLY))
        : version;
  }

  private static long hashPath(String path) {
    return Hash.computeHash(path.getBytes(StandardCharsets.UTF_8)).word0();
  }
}
