package no.flette.testkit.simulator;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import no.flette.platform.store.StoreDamagedException;
import no.flette.simulation.OperationHook;
import no.flette.simulation.OperationHook.Operation;
import no.flette.simulation.SimulatedDisk.Action;
import no.flette.simulation.SimulatedNode;
import org.jspecify.annotations.Nullable;

/** Restarts one host after each exit, and fires faults between its storage and network steps. */
final class Supervisor implements OperationHook {
  private static final class InjectedIoException extends IOException {

    InjectedIoException(Operation operation, String path) {
      super("injected I/O error in " + operation + " '" + path + "'");
    }
  }

  private static final class Trigger {
    final Action action;
    int remainingStepCount;

    Trigger(int stepCount, Action action) {
      this.remainingStepCount = stepCount;
      this.action = action;
    }
  }

  final SimulatedHost<?> host;

  private final RunContext context;
  private final SimulatedNode node;
  private final List<Trigger> triggers = new ArrayList<>();
  private BiConsumer<String, String> pathListener = (_, _) -> {};
  private @Nullable Action replaceAction;
  private double errorProbability;
  private boolean isHeld;

  Supervisor(RunContext context, SimulatedHost<?> host) {
    this.context = context;
    this.host = host;
    node = host.getNode();
    node.setOperationHook(this);
    node.setExpectedExit(Supervisor::isStopOnInjectedError);
    node.addExitListener(() -> scheduleStart(context.sampleDuration(0.001, 8)));
    context
        .world
        .getNetwork()
        .addFrameObserver((sender, _, _, _) -> {
          if (sender.equals(node)) {
            countStep();
          }
        });
  }

  @Override
  public void beforeOperation(Operation operation, String resource, String path)
      throws IOException {
    pathListener.accept(resource, path);
    if (operation == Operation.REPLACE && replaceAction != null) {
      Action action = replaceAction;
      replaceAction = null;
      RunContext.runAction(action);
    }
    countStep();
    if (context.world.isTracing()) {
      context.world.printTrace("    " + node + " " + operation + " " + resource + ":" + path);
    }
    if (errorProbability > 0 && context.drawChance(errorProbability)) {
      IOException error = new InjectedIoException(operation, path);
      context.world.traceMessage(node + ": " + error.getMessage());
      throw error;
    }
  }

  /** Runs {@code action} just before the host's {@code stepCount}-th next operation or frame. */
  void runAtStep(int stepCount, Action action) {
    triggers.add(new Trigger(stepCount, action));
  }

  /** Runs {@code action} just before the host next replaces a file. */
  void runBeforeReplace(Action action) {
    replaceAction = action;
  }

  /** Sets the receiver of the resource name and path of each storage operation. */
  void setPathListener(BiConsumer<String, String> listener) {
    pathListener = listener;
  }

  void setErrorProbability(double probability) {
    errorProbability = probability;
  }

  void clearTriggers() {
    triggers.clear();
    replaceAction = null;
  }

  /** Keeps a stopped host from starting, or starts it now. */
  void setHeld(boolean isHeld) {
    this.isHeld = isHeld;
    scheduleStart(Duration.ZERO);
  }

  private void countStep() {
    if (triggers.isEmpty()) {
      return;
    }
    triggers.forEach(trigger -> trigger.remainingStepCount--);
    List<Trigger> due = triggers.stream().filter(t -> t.remainingStepCount <= 0).toList();
    triggers.removeAll(due);
    due.forEach(trigger -> RunContext.runAction(trigger.action));
  }

  /** The start is a task of the new process, so that a crash can interrupt it. */
  private void scheduleStart(Duration delay) {
    node.getEnvironment()
        .scheduler()
        .scheduleTask(
            delay,
            () -> {
              if (!isHeld && !host.isRunning()) {
                startHost();
              }
            });
  }

  private void startHost() {
    try {
      host.startProcess();
    } catch (IOException e) {
      context.world.traceMessage(node + " fails to start: " + e.getMessage());
      node.crashNode();
    }
  }

  /**
   * A node may stop on an I/O error or a damaged store, which it signals with an {@link
   * UncheckedIOException}.
   */
  private static boolean isStopOnInjectedError(RuntimeException error) {
    boolean isSignaled = false;
    for (Throwable cause = error; cause != null; cause = cause.getCause()) {
      isSignaled |= cause instanceof UncheckedIOException;
      if (cause instanceof InjectedIoException || cause instanceof StoreDamagedException) {
        return isSignaled;
      }
    }
    return false;
  }
}
