package no.flette.server.store;

import static no.flette.grid.format.FormatException.checkRange;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import no.flette.core.ServerSet;
import no.flette.grid.FolderId;
import no.flette.grid.format.FormatException;
import no.flette.grid.format.WireTypes;
import no.flette.grid.placement.HolderSet;
import no.flette.grid.placement.Placement;
import no.flette.grid.placement.Sites;
import no.flette.grid.proto.AssignmentProto;

/**
 * The servers that hold a holder set now. Each listed server has a slot, which its present holder
 * can pass on. Slots merge independently, so concurrent moves of different slots all take effect.
 *
 * @param slots as in {@link AssignmentProto}
 */
public record Assignment(HolderSet set, List<Long> slots) {
  private static final int MOVE_UNIT = 256;
  private static final long MAX_SLOT = 1L << 48;

  /** Returns the assignment of {@code set} before any move. */
  public static Assignment createInitial(HolderSet set) {
    return new Assignment(set, set.listed().numbers().stream().map(Integer::longValue).toList());
  }

  public static Assignment fromProto(AssignmentProto proto) throws FormatException {
    ServerSet listed = WireTypes.toServerSet(proto.getListed());
    checkRange(
        "slot count", proto.getSlotsCount(), listed.numbers().size(), listed.numbers().size());
    for (long slot : proto.getSlotsList()) {
      checkRange("slot", slot, 0, MAX_SLOT);
      checkRange("server number of a slot", slot % MOVE_UNIT, 0, MOVE_UNIT - 2);
    }
    return new Assignment(
        new HolderSet(new FolderId(proto.getFolderId()), listed),
        List.copyOf(proto.getSlotsList()));
  }

  /** If concurrent moves chose one recipient, there are fewer holders than slots. */
  public ServerSet getHolders() {
    return new ServerSet(listSlotHolders());
  }

  public boolean isMoved() {
    return slots.stream().anyMatch(slot -> slot >= MOVE_UNIT);
  }

  /**
   * Returns whether {@code donor} has a slot that may pass to the site of {@code recipient}. Three
   * fixed slots stay outside each site, because counting would let concurrent moves exceed its
   * limit.
   */
  public boolean canMoveSlot(int donor, int recipient, Sites sites) {
    List<Integer> holders = new ArrayList<>(listSlotHolders());
    Collections.rotate(holders, set.listed().numbers().hashCode());
    int siteId = sites.getSiteId(recipient);
    return holders.contains(donor)
        && (siteId == Sites.NO_SITE
            || holders.stream()
                .filter(number -> sites.getSiteId(number) != siteId)
                .limit(Placement.HOLDER_COUNT - Sites.MAX_HOLDER_COUNT)
                .noneMatch(number -> number == donor));
  }

  /** Passes a slot of the holder {@code donor} to {@code recipient}. */
  public Assignment moveSlot(int donor, int recipient) {
    int index = listSlotHolders().indexOf(donor);
    List<Long> moved = new ArrayList<>(slots);
    moved.set(index, slots.get(index) + MOVE_UNIT - donor + recipient);
    return new Assignment(set, moved);
  }

  public AssignmentProto toProto() {
    return AssignmentProto.newBuilder()
        .setFolderId(set.folderId().value())
        .setListed(WireTypes.toProto(set.listed()))
        .addAllSlots(slots)
        .build();
  }

  Assignment mergeWith(Assignment other) {
    return new Assignment(
        set,
        IntStream.range(0, slots.size())
            .mapToObj(index -> Math.max(slots.get(index), other.slots.get(index)))
            .toList());
  }

  private List<Integer> listSlotHolders() {
    return slots.stream().map(slot -> (int) (slot % MOVE_UNIT)).toList();
  }
}
