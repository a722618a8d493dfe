"""A colleague's rename does not make a directory's files accessible to local users who had no access to them."""
from harness import *

is_control = "control" in sys.argv[1:]
GROUP_ID = 54321


def describe_access(path):
    stat = path.stat()
    return {"mode": oct(stat.st_mode & 0o7777), "group": stat.st_gid, "acl": sorted(os.listxattr(path))}


def run_rename(cluster, laptop, desktop):
    write_file(desktop.root / "Payroll" / "salaries.xlsx", b"salaries")
    cluster.wait_for_sync()
    directory = laptop.root / "Payroll"
    if os.geteuid() == 0:
        os.chown(directory, -1, GROUP_ID)
    directory.chmod(0o2750)
    subprocess.run(["setfacl", "-m", "u:54322:rx,d:o::---", directory], check=True)
    expected = describe_access(directory)
    cluster.wait_for_sync()

    name = "Payroll" if is_control else "Payroll 2027"
    (desktop.root / "Payroll").rename(desktop.root / name)
    time.sleep(2)
    write_file(desktop.root / name / "bonus.xlsx", b"bonus")
    cluster.wait_for_sync()
    print("files:", {path.name: describe_access(path) for path in (laptop.root / name).iterdir()})
    check_equal("access rights of the directory on the laptop", describe_access(laptop.root / name), expected)


os.umask(0o022)
run_scenario(run_rename)
