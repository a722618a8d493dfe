package no.flette.testkit.simulator;

import java.util.List;
import java.util.Map;
import no.flette.device.DeviceConfig;
import no.flette.device.filter.Selection;

/** A selection that includes or excludes one directory. */
record SelectedPaths(String directory, boolean isIncluded) {
  static final SelectedPaths ALL = new SelectedPaths("", true);

  /** Returns whether a device keeps {@code path}, be it a file or a directory. */
  boolean containsPath(String path) {
    return equals(ALL)
        || (path.contains(".") && !path.contains("/"))
        || isIncluded == (path + "/").startsWith(directory + "/");
  }

  DeviceConfig toConfig() {
    if (equals(ALL)) {
      return DeviceConfig.DEFAULT;
    }
    List<String> directories = List.of(directory);
    Selection selection =
        isIncluded ? new Selection(directories, List.of()) : new Selection(List.of(), directories);
    return new DeviceConfig(Map.of(SimulatedCluster.FOLDER, selection));
  }
}
