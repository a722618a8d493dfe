package no.flette.device;

import java.util.Map;
import no.flette.device.filter.LocklessTypes;
import no.flette.device.filter.Selection;
import no.flette.device.filter.SelectionSetting;

/**
 * The settings of a device that are not part of the membership.
 *
 * @param selectionsByFolderName a folder without an entry is kept whole
 */
public record DeviceConfig(
    Map<String, Selection> selectionsByFolderName,
    LocklessTypes locklessTypes,
    SelectionSetting.Writer selectionWriter) {
  public static final DeviceConfig DEFAULT = new DeviceConfig(Map.of());

  /** Creates settings that exist only in memory. */
  public DeviceConfig(Map<String, Selection> selectionsByFolderName) {
    this(selectionsByFolderName, LocklessTypes.DEFAULT, (_, _) -> {});
  }

  SelectionSetting getSelection(String folderName) {
    return new SelectionSetting(
        folderName,
        selectionsByFolderName.getOrDefault(folderName, Selection.ALL),
        selectionWriter);
  }
}
