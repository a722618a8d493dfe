package no.flette.server.store;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import no.flette.platform.store.StoreDamagedException;
import no.flette.simulation.SimulatedWorld;
import org.junit.jupiter.api.Test;

class IndexTest {
  @Test
  void readAfterAFailedReopenReportsItsCause() throws IOException {
    Index index = new Index(new SimulatedWorld(1).addNode("server").getStores());
    index.getStore().markDamaged();

    assertThatThrownBy(index::reopenStore).isInstanceOf(StoreDamagedException.class);

    assertThatThrownBy(() -> index.getLong(Table.FORMAT.encodeKey()))
        .hasCauseInstanceOf(StoreDamagedException.class);
  }
}
