package no.flette.device.history;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import no.flette.core.Item;
import no.flette.core.Projection;
import no.flette.core.Sibling;
import no.flette.core.Version;
import no.flette.device.index.rows.Entry;
import no.flette.device.index.rows.LocalFile;
import no.flette.device.index.rows.Snapshot;

/** Decides where the former file versions of one path go. Pure. */
final class RestorePlanner {
  /**
   * One file or symbolic link to write.
   *
   * @param mayReplace whether a published file at {@code path} is replaced
   */
  record Step(String path, Version version, boolean mayReplace) {}

  private RestorePlanner() {}

  /**
   * One version takes the path's name, unless a directory has or had it. The others become ordinary
   * files under the names of their conflict copies, unless their content is still live.
   *
   * @param takenPaths the paths of other restored entries, such as an edited conflict copy
   */
  static List<Step> planSteps(
      Projection former, Entry current, Set<String> takenPaths, String deviceName) {
    List<Version> versions = new ArrayList<>();
    if (former.main() != null && !former.isDirectory()) {
      versions.add(former.main().version());
    }
    former.copies().stream().map(Sibling::version).forEach(versions::add);
    List<Step> steps = new ArrayList<>(versions.size());
    if (!versions.isEmpty() && !former.isDirectory() && !current.isDirectoryOnceFetched()) {
      // A version that has the name now keeps it, or its sibling would replace it.
      Version named =
          versions.stream()
              .filter(version -> current.showsContentOnceFetched(version, deviceName))
              .findFirst()
              .orElse(versions.getFirst());
      versions.remove(named);
      steps.add(new Step(current.path(), named, true));
    }
    for (Version version : versions) {
      if (current.getLive().stream().noneMatch(live -> hasSameContent(live, version))) {
        LocalFile.Copy copy = new LocalFile.Copy(current.path(), false);
        int attempt = 0;
        while (takenPaths.contains(copy.getPath(version, attempt))) {
          attempt++;
        }
        steps.add(new Step(copy.getPath(version, attempt), version, false));
      }
    }
    return steps;
  }

  /** Returns whether a conflict of {@code current} has a later version that no step replaces. */
  static boolean leavesLaterVersion(List<Version> former, Entry current, String deviceName) {
    return current.isConflict()
        && current.getLive().stream()
            .filter(live -> !(live.item() instanceof Item.Directory))
            .filter(live -> !current.showsContentOnceFetched(live, deviceName))
            .anyMatch(live -> former.stream().noneMatch(live::hasContentOf));
  }

  private static boolean hasSameContent(Version first, Version second) {
    return Snapshot.getType(first.item()) == Snapshot.getType(second.item())
        && Snapshot.getHash(first.item()).equals(Snapshot.getHash(second.item()));
  }
}
