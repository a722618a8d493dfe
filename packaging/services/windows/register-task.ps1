# Registers Flette with the Task Scheduler. A device starts at its user's logon, because it writes
# that user's files. A server starts at boot, which needs an elevated shell to register.
param([Parameter(Mandatory)] [ValidateSet('device', 'server')] [string] $Kind)
$ErrorActionPreference = 'Stop'

$root = (Resolve-Path "$PSScriptRoot\..\..").Path
# The task runs javaw, with the options of flette.cmd, because a batch file would keep a console
# window open. This call checks JAVA_HOME and trains the start-up cache.
& "$root\bin\flette.cmd" --version
if ($LASTEXITCODE -ne 0) { exit $LASTEXITCODE }

if ($Kind -eq 'device') {
  $user = "$env:USERDOMAIN\$env:USERNAME"
  $profiles = 'java', 'flette', 'device'
  $arguments = 'device run --log'
  $trigger = New-ScheduledTaskTrigger -AtLogOn -User $user
  $principal = New-ScheduledTaskPrincipal -UserId $user -LogonType Interactive
} else {
  $profiles = 'java', 'flette', 'light', 'server'
  $arguments = "server run --log --home `"$env:ProgramData\Flette`""
  $trigger = New-ScheduledTaskTrigger -AtStartup
  $principal = New-ScheduledTaskPrincipal -UserId 'NT AUTHORITY\LOCAL SERVICE' -LogonType ServiceAccount
}

$options = @($profiles | ForEach-Object { "@$root\bin\lib\$_.options" })
$options += "-Djava.library.path=$root\windows", "-Dorg.sqlite.lib.path=$root\windows",
  "-DZstdNativePath=$root\windows\zstd-jni.dll", '-cp', "$root\lib\*"
if (Test-Path "$root\windows-@BUILD@.aot") { $options += "-XX:AOTCache=$root\windows-@BUILD@.aot" }
$arguments = '"' + ($options -join '" "') + "`" $env:FLETTE_JAVA_OPTS no.flette.cli.Main $arguments"

# By default a task has a low CPU and I/O priority, and stops after 3 days and on battery power. The
# repetition restarts a daemon that has exited; it has no effect while one runs.
$settings = New-ScheduledTaskSettingsSet -Priority 4 -ExecutionTimeLimit ([TimeSpan]::Zero) `
  -AllowStartIfOnBatteries -DontStopIfGoingOnBatteries -MultipleInstances IgnoreNew
$repetition = New-ScheduledTaskTrigger -Once -At (Get-Date) -RepetitionInterval (New-TimeSpan -Minutes 1)
$action = New-ScheduledTaskAction -Execute '"%JAVA_HOME%\bin\javaw.exe"' -Argument $arguments

Register-ScheduledTask -TaskName "Flette $Kind" -Action $action -Trigger $trigger, $repetition `
  -Principal $principal -Settings $settings -Force
Start-ScheduledTask -TaskName "Flette $Kind"
