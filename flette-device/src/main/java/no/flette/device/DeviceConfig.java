package no.flette.device;

/** The settings of a device that are not part of the membership. */
public record DeviceConfig() {
  public static final DeviceConfig DEFAULT = new DeviceConfig();
}
