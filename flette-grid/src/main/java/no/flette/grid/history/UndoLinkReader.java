package no.flette.grid.history;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import no.flette.core.Chain;
import no.flette.core.Change;
import no.flette.core.CheckpointEntry;
import no.flette.core.CommittedSegment;
import no.flette.core.Dot;
import no.flette.core.FileId;
import no.flette.core.Item;
import no.flette.core.Link;
import no.flette.core.LiveRecord;
import no.flette.core.PathKeys;
import no.flette.grid.history.UndoPlan.Location;
import no.flette.grid.history.UndoPlan.Move;
import org.jspecify.annotations.Nullable;

/**
 * Completes an {@link UndoPlan} from the records of all devices. The undone records have the source
 * of a rename only as a path, and lack the permissions of that directory and all later ones.
 */
final class UndoLinkReader {
  /** The link with the highest owner-only count of a node, and the dot of a record that has it. */
  private record Restriction(Link link, Dot dot) {}

  private final UndoPlan plan;
  private final String device;
  private final long sinceMillis;
  private final Map<FileId, Move> movesByNode = new HashMap<>();
  private final Map<FileId, Chain> formerChainsByNode = new HashMap<>();
  private final Map<FileId, Chain> lastChainsByDirectory = new HashMap<>();
  private final Map<FileId, Restriction> restrictionsByNode = new HashMap<>();

  UndoLinkReader(UndoPlan plan, String device, long sinceMillis) {
    this.plan = plan;
    this.device = device;
    this.sinceMillis = sinceMillis;
    plan.moves().forEach(move -> movesByNode.put(move.chain().getNode(), move));
  }

  void addBaseEntry(CheckpointEntry entry) {
    PathChange.listBaseChanges(entry).forEach(this::addChange);
  }

  void addSegment(CommittedSegment committed) {

    for (int index = 0; index < committed.segment().records().size(); index++) {
      addChange(PathChange.ofRecord(committed, index));
    }
  }

  private void addChange(PathChange change) {
    LiveRecord record = change.record();
    boolean isDirectory = change.findItem() instanceof Item.Directory;
    for (Chain chain = record.chain(); chain != null; chain = chain.parent()) {
      addRestriction(chain.link(), record);
      // The chain of a REMOVE can have other names than the links had.
      if (record.change().canBeLive()) {
        addPosition(chain, isDirectory);
      }
      isDirectory = true;
    }
    addConcurrentRename(change);
  }

  /**
   * Without the undone renames, a colleague's rename that has lost to them decides the position.
   */
  private void addConcurrentRename(PathChange change) {
    Move move = movesByNode.get(change.getNode());
    Link link = change.record().chain().link();
    if (move != null
        && change.sourcePath() != null
        && !change.record().author().equals(device)
        && change.record().getGuard().isEmpty()
        && Link.subtractMoveCounts(link.moveCount(), move.firstMoveCount()) >= 0
        && Link.MOVE_ORDER.compare(link, move.chain().link()) < 0) {
      formerChainsByNode.merge(
          change.getNode(), change.record().chain(), UndoLinkReader::selectLaterChain);
    }
  }

  private void addRestriction(Link link, LiveRecord record) {
    if (link.modes().ownerOnlyCount() > 0
        && (isOwnerOnly(link) || mayLiftRestriction(link, record))) {
      restrictionsByNode.merge(
          link.node(),
          new Restriction(link, record.dot()),
          (known, added) ->
              known.link().modes().ownerOnlyCount() < link.modes().ownerOnlyCount()
                  ? added
                  : known);
    }
  }

  /** A chmod by {@code device} does not count, nor does a later chain that only repeats it. */
  private boolean mayLiftRestriction(Link link, LiveRecord record) {
    return record.timeMillis() < sinceMillis
        || (!record.author().equals(device)
            && record.getNode().equals(link.node())
            && (record.change() instanceof Change.Attribute
                || record.change() instanceof Change.Save));
  }

  private void addPosition(Chain chain, boolean isDirectory) {
    if (isDirectory) {
      lastChainsByDirectory.merge(chain.getNode(), chain, UndoLinkReader::selectLaterChain);
    }
    Move move = movesByNode.get(chain.getNode());
    if (move != null
        && chain.link().moveCount() < move.firstMoveCount()
        && chain.link().name().equals(PathKeys.getName(move.source().path()))) {
      formerChainsByNode.merge(chain.getNode(), chain, UndoLinkReader::selectLaterChain);
    }
  }

  UndoPlan completePlan() {
    List<Move> moves = plan.moves().stream().map(this::bindSource).toList();
    Map<FileId, Location> locations = new HashMap<>(plan.locations());
    for (Move move : moves) {
      FileId node = move.source().parent();
      while (node != null && !locations.containsKey(node)) {
        Chain chain = Objects.requireNonNull(lastChainsByDirectory.get(node));
        locations.put(node, new Location(chain.getParentNode(), chain.link().name(), null));
        node = chain.getParentNode();
      }
    }
    locations.replaceAll((node, location) ->
        new Location(location.parent(), location.path(), findRestrictionDot(node)));
    return new UndoPlan(
        plan.undoneDots(),
        plan.chosenDots(),
        plan.overwrittenDots(),
        plan.deletedDots(),
        plan.edits(),
        plan.removals(),
        moves,
        locations);
  }

  /** The source stays a path if no record has the former link, as in log format 2. */
  private Move bindSource(Move move) {
    Chain former = formerChainsByNode.get(move.chain().getNode());
    return former == null
        ? move
        : move.withSource(new Location(former.getParentNode(), former.link().name(), null));
  }

  private @Nullable Dot findRestrictionDot(FileId node) {
    Restriction restriction = restrictionsByNode.get(node);
    return restriction != null && isOwnerOnly(restriction.link()) ? restriction.dot() : null;
  }

  private static boolean isOwnerOnly(Link link) {
    return link.modes().getPermissions().isOwnerOnly();
  }

  private static Chain selectLaterChain(Chain left, Chain right) {
    return Link.MOVE_ORDER.compare(left.link(), right.link()) < 0 ? right : left;
  }
}
