package no.flette.device.index;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.function.Function;
import java.util.stream.Stream;
import no.flette.core.Chain;
import no.flette.core.Change;
import no.flette.core.DotSet;
import no.flette.core.FileId;
import no.flette.core.Item;
import no.flette.core.Link;
import no.flette.core.LiveRecord;
import no.flette.core.ModeCounts;
import no.flette.core.NodeOperation;
import no.flette.core.RecordId;
import no.flette.device.Versions;

/**
 * Draws well-formed operations on a few nodes, without regard to any working copy. They produce
 * cycles, implied directories and enabled guards far more often than users do.
 */
final class RandomRecords {
  private static final List<String> NAMES = List.of("a", "b", "å");
  private static final List<String> HOME_PATHS =
      List.of("a", "b", "å", "a/a", "a/b", "b/å", "a/b/a", "x/y");

  private final Random random;
  private final List<FileId> directories = new ArrayList<>();
  private final List<FileId> files = new ArrayList<>();
  private final List<LiveRecord> saves = new ArrayList<>();

  RandomRecords(Random random) {
    this.random = random;
    for (int number = 1; number <= 12; number++) {
      (number % 2 == 0 ? directories : files).add(FileId.ofRandom(drawElement(HOME_PATHS), number));
    }
  }

  List<FileId> listNodes() {
    return Stream.concat(directories.stream(), files.stream()).toList();
  }

  /** Lets later KEEPs and guards name the published {@code record}. */
  void addRecord(LiveRecord record) {
    if (record.change() instanceof Change.Save) {
      saves.add(record);
    }
  }

  NodeOperation drawOperation(long sequence, Function<FileId, DotSet> getBase) {
    FileId node = drawElement(listNodes());
    Change change = drawChange(node);
    DotSet base = change.canBeLive() && random.nextBoolean() ? DotSet.EMPTY : getBase.apply(node);
    return new NodeOperation(sequence, sequence, drawChain(node), change, base, DotSet.EMPTY, null);
  }

  private Change drawChange(FileId node) {
    List<LiveRecord> ownSaves = saves.stream().filter(save -> save.getNode().equals(node)).toList();
    int draw = random.nextInt(10);
    if (draw < 3) {
      return new Change.Remove(false);
    } else if (draw < 4) {
      return Change.Attribute.CHMOD;
    } else if (draw < 7 && !ownSaves.isEmpty()) {
      return new Change.Keep(
          ownSaves.getLast().findVersion(), List.of(), drawGuard(), DotSet.EMPTY);
    }
    Item item =
        directories.contains(node)
            ? new Item.Directory()
            : Versions.createVersion(random.nextInt(1, 4)).item();
    return new Change.Save(item, 0);
  }

  private List<RecordId> drawGuard() {
    return saves.reversed().stream()
        .filter(save -> directories.contains(save.getNode()))
        .skip(random.nextInt(2))
        .limit(random.nextInt(3))
        .map(save -> new RecordId(save.getNode(), save.dot()))
        .toList();
  }

  private Chain drawChain(FileId node) {
    List<FileId> ancestors = new ArrayList<>(directories);
    ancestors.remove(node);
    Collections.shuffle(ancestors, random);
    Chain chain = null;
    for (FileId ancestor : ancestors.subList(0, random.nextInt(5))) {
      chain = new Chain(chain, drawLink(ancestor));
    }
    return new Chain(chain, drawLink(node));
  }

  private Link drawLink(FileId node) {
    ModeCounts modes = new ModeCounts(0, random.nextInt(3), 0);
    Link link = new Link(node, drawElement(NAMES), random.nextInt(3), random.nextInt(2), modes);
    return modes.ownerOnlyCount() == 0
        ? link.withSources(List.of(drawElement(files.contains(node) ? files : directories)))
        : link;
  }

  private <T> T drawElement(List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }
}
