"""An owner-only directory that returns after a delete, by a concurrent save or by `restore`, is owner-only."""
from harness import *

is_control = "control" in sys.argv[1:]


def get_mode(path):
    return oct(path.stat().st_mode & 0o777)


def run_recreation(cluster, laptop, desktop):
    for name in ("Contracts", "Payroll"):
        write_file(desktop.root / name / "2026.xlsx", b"confidential " + name.encode())
        (desktop.root / name).chmod(0o700)
    cluster.wait_for_sync()
    time.sleep(1.5)
    restore_time = int(time.time())
    time.sleep(1.5)

    laptop.run_command("pause")
    write_file(laptop.root / "Contracts" / "2026.xlsx", b"confidential edit")
    for name in ("Contracts", "Payroll"):
        if is_control:
            (desktop.root / name / "2026.xlsx").unlink()
        else:
            shutil.rmtree(desktop.root / name)
    desktop.run_command("wait", "--until", "acknowledged", "--timeout", 60)
    laptop.run_command("resume")
    cluster.wait_for_sync()
    desktop.run_command("restore", "a/Payroll/2026.xlsx", "--at", restore_time)
    time.sleep(3)
    cluster.wait_for_sync()
    for device in cluster.devices:
        for name in ("Contracts", "Payroll"):
            print(device.name, name, "file mode", get_mode(device.root / name / "2026.xlsx"))
            check_equal(f"mode of {name} on {device.name}", get_mode(device.root / name), "0o700")


os.umask(0o022)
run_scenario(run_recreation)
