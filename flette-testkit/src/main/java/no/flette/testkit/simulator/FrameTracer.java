package no.flette.testkit.simulator;

import no.flette.grid.proto.Frame;
import no.flette.simulation.SimulatedWorld;

/** Prints one trace line per frame. */
final class FrameTracer {
  private FrameTracer() {}

  static void attachToWorld(SimulatedWorld world) {
    world
        .getNetwork()
        .addFrameObserver((sender, receiver, _, message) ->
            world.printTrace(
                "    " + sender + " > " + receiver + " " + describeFrame((Frame) message)));
  }

  private static String describeFrame(Frame frame) {
    if (frame.getRequestId() == 0 && !frame.hasNotification()) {
      return "keepalive";
    }
    if (frame.hasNotification()) {
      return frame.getNotification().getBodyCase().toString();
    }
    String prefix = "#" + frame.getRequestId() + " ";
    if (frame.hasRequest()) {
      return prefix + frame.getRequest().getBodyCase();
    }
    if (frame.getResponse().hasFailure()) {
      return prefix + "failure: " + frame.getResponse().getFailure().getMessage();
    }
    int missingCount = frame.getResponse().getMissingRanges().getRangesCount();
    return prefix + (missingCount == 0 ? "success" : missingCount + " missing ranges");
  }
}
