package no.flette.device.index.merged;

import java.util.List;
import no.flette.core.FileId;
import no.flette.core.Hash;
import no.flette.core.Link;
import no.flette.core.NodeState;
import no.flette.device.index.rows.RowCodec;
import no.flette.device.index.rows.VersionRows;
import no.flette.device.index.store.RowReader;
import no.flette.device.index.store.RowWriter;
import no.flette.device.index.store.Table;
import no.flette.platform.store.KeyValueStore;

/** Finds the nodes that may inherit a restriction from one of their {@link Link#sources}. */
public record DependentTable(KeyValueStore store) {
  public List<FileId> listDependents(FileId source) {
    Hash id = VersionRows.hashNode(source);
    // '0' is the successor of the separator.
    return store
        .scanRows(
            Table.DEPENDENTS.getKey(id, "/"), Table.DEPENDENTS.getKey(id, "0"), Integer.MAX_VALUE)
        .stream()
        .map(row ->
            RowCodec.parseRow(
                () -> VersionRows.readNode(new RowReader(row.value(), source.homePath()))))
        .toList();
  }

  void replaceNode(NodeState before, NodeState after) {
    List<FileId> oldSources = before.listSources();
    List<FileId> newSources = after.listSources();
    if (!oldSources.equals(newSources)) {
      oldSources.forEach(source -> store.deleteKey(getKey(source, before.id())));
      for (FileId source : newSources) {
        RowWriter row = new RowWriter(source.homePath());
        VersionRows.writeNode(row, after.id());
        store.putValue(getKey(source, after.id()), row.toBytes());
      }
    }
  }

  private static byte[] getKey(FileId source, FileId dependent) {
    return Table.DEPENDENTS.getKey(VersionRows.hashNode(source), "/" + dependent.nonce());
  }
}
