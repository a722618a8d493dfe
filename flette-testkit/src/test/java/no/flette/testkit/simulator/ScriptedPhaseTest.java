package no.flette.testkit.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

class ScriptedPhaseTest {
  @Test
  void releasesSavesOnlyOnACloneThatHasRestartedDuringTheScript() throws IOException {
    RunContext context = new RunContext(1);
    List<SimulatedDevice> devices = List.copyOf(context.cluster.getDevices());
    Workstation original = new Workstation(context, devices.get(0));
    Workstation other = new Workstation(context, devices.get(1));
    Workstation clone = new Workstation(context, context.cluster.cloneDevice(original.device));
    context.cluster.startAll();
    original.device.restartProcess();
    ScriptedPhase phase = new ScriptedPhase(context);

    other.device.restartProcess();
    assertThat(phase.listRestartedClones()).isEmpty();

    clone.device.restartProcess();
    assertThat(phase.listRestartedClones()).containsExactly(clone);
  }
}
