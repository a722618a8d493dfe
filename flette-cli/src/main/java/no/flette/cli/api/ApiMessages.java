package no.flette.cli.api;

import java.util.List;
import no.flette.device.DeviceApi.Conflict;
import no.flette.device.DeviceApi.Status;
import no.flette.device.history.HistoryApi.MassDelete;
import org.jspecify.annotations.Nullable;

/** The JSON bodies of the local API that are not records of the device itself. */
public final class ApiMessages {
  static final String PATH_PREFIX = "/api/v1/";

  private ApiMessages() {}

  /** The folders whose milestones a device may read. */
  public record FolderNames(List<String> folders) {}

  /** The body of a response without data. */
  public record Empty() {}

  /** A single-use URL that opens the web page. */
  public record LoginLink(String url) {}

  /** What the web page gets for the code in a {@link LoginLink}. */
  record Session(String token) {}

  /** The body of a response with a status other than 200. */
  public record Failure(String error) {}

  /**
   * The outcome of a reload.
   *
   * @param isApplied false if the node is restarting to apply the configuration
   * @param problem why a setting is not in effect
   */
  public record ReloadResult(boolean isApplied, @Nullable String problem) {}

  public record ConflictList(List<Conflict> conflicts) {}

  public record MassDeleteList(List<MassDelete> massDeletes) {}

  /**
   * The outcome of a wait.
   *
   * @param isReached false after a timeout or an error
   * @param status the state when the condition was reached, with the paths that it does not cover
   */
  public record WaitResult(boolean isReached, @Nullable Status status, @Nullable String error) {}

  /** Paths relative to a folder root. */
  public record PathList(List<String> paths) {}

  /** The withheld {@code paths}. A request with their {@code digest} releases no others. */
  public record WithheldList(List<String> paths, String digest) {}
}
