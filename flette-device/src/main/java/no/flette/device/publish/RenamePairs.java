package no.flette.device.publish;

import java.util.List;
import no.flette.platform.fs.FileStat;

/** Pairs the two changes of a rename, so that they are sealed into one segment. */
final class RenamePairs {
  private final ChangeTable table;
  private final RenameTracker renames;
  private final Sealer sealer;

  RenamePairs(ChangeTable table, RenameTracker renames, Sealer sealer) {
    this.table = table;
    this.renames = renames;
    this.sealer = sealer;
  }

  void findRenameSource(Change change, FileStat stat) {
    RenameTracker.RenameSource renameSource = renames.claimRenameSource(stat);
    if (renameSource == null) {
      return;
    }
    change.renamedFrom = renameSource;
    Change source = table.findChange(renameSource.path());
    if (source != null
        && !source.path.equals(change.path)
        && source.partner == null
        && change.partner == null
        && source.draft == null
        && source.size == 0) {
      source.partner = change;
      change.partner = source;
    }
  }

  /** Passes a change with a draft to the sealer, together with the other half of its rename. */
  void submitChange(Change change) {
    Change partner = change.partner;
    if (partner == null) {
      table.setState(change, Change.State.ACTIVE);
      sealer.submitUnit(List.of(change));
    } else if (partner.state == Change.State.AWAITING_PARTNER) {
      table.setState(partner, Change.State.ACTIVE);
      change.partner = null;
      partner.partner = null;
      sealer.submitUnit(List.of(change, partner));
    } else {
      table.setState(change, Change.State.AWAITING_PARTNER);
    }
  }

  /** Lets the halves of a rename proceed independently. */
  void splitRename(Change change) {
    Change partner = change.partner;
    if (partner != null) {
      change.partner = null;
      partner.partner = null;
      if (partner.state == Change.State.AWAITING_PARTNER) {
        submitChange(partner);
      }
    }
  }
}
