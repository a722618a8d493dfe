package no.flette.device;

import java.util.List;
import java.util.Map;
import no.flette.device.filter.FormerSelection;
import no.flette.device.filter.LocklessTypes;
import no.flette.device.filter.Selection;
import no.flette.device.filter.SelectionSetting;
import no.flette.device.work.QueueBudgets;

/**
 * The settings of a device that are not part of the membership.
 *
 * @param selectionsByFolderName a folder without an entry is kept whole
 * @param changeLimit the number of local changes at which the queue is full
 * @param cacheBytesByFolderName the folders whose files are fetched on demand
 */
public record DeviceConfig(
    Map<String, Selection> selectionsByFolderName,
    LocklessTypes locklessTypes,
    SelectionSetting.Writer selectionWriter,
    int changeLimit,
    Map<String, List<FormerSelection>> formerSelectionsByFolderName,
    Map<String, Long> cacheBytesByFolderName) {
  public static final DeviceConfig DEFAULT = new DeviceConfig(Map.of());

  public DeviceConfig(
      Map<String, Selection> selectionsByFolderName,
      LocklessTypes locklessTypes,
      SelectionSetting.Writer selectionWriter) {
    this(selectionsByFolderName, locklessTypes, selectionWriter, QueueBudgets.DEFAULT_CHANGE_LIMIT);
  }

  public DeviceConfig(
      Map<String, Selection> selectionsByFolderName,
      LocklessTypes locklessTypes,
      SelectionSetting.Writer selectionWriter,
      int changeLimit) {
    this(selectionsByFolderName, locklessTypes, selectionWriter, changeLimit, Map.of(), Map.of());
  }

  public DeviceConfig withFormerSelections(Map<String, List<FormerSelection>> selections) {
    return new DeviceConfig(
        selectionsByFolderName,
        locklessTypes,
        selectionWriter,
        changeLimit,
        selections,
        cacheBytesByFolderName);
  }

  public DeviceConfig withCacheBytes(Map<String, Long> cacheBytes) {
    return new DeviceConfig(
        selectionsByFolderName,
        locklessTypes,
        selectionWriter,
        changeLimit,
        formerSelectionsByFolderName,
        cacheBytes);
  }

  /** Creates settings that exist only in memory. */
  public DeviceConfig(Map<String, Selection> selectionsByFolderName) {
    this(selectionsByFolderName, LocklessTypes.DEFAULT, (_, _) -> {});
  }

  SelectionSetting getSelection(String folderName) {
    return new SelectionSetting(
        folderName,
        selectionsByFolderName.getOrDefault(folderName, Selection.ALL),
        formerSelectionsByFolderName.getOrDefault(folderName, List.of()),
        selectionWriter,
        cacheBytesByFolderName.get(folderName));
  }
}
