# Registers Flette with the Task Scheduler. A device starts at its user's logon, because it writes
# that user's files. A server starts at boot, which needs an elevated shell to register.
param([Parameter(Mandatory)] [ValidateSet('device', 'server')] [string] $Kind)
$ErrorActionPreference = 'Stop'

$launcher = (Resolve-Path "$PSScriptRoot\..\..\bin\flette.cmd").Path
if ($Kind -eq 'device') {
  $user = "$env:USERDOMAIN\$env:USERNAME"
  $arguments = 'device run --log'
  $trigger = New-ScheduledTaskTrigger -AtLogOn -User $user
  $principal = New-ScheduledTaskPrincipal -UserId $user -LogonType Interactive
} else {
  $arguments = "server run --log --home `"$env:ProgramData\Flette`""
  $trigger = New-ScheduledTaskTrigger -AtStartup
  $principal = New-ScheduledTaskPrincipal -UserId 'NT AUTHORITY\LOCAL SERVICE' -LogonType ServiceAccount
}

# By default a task stops after 3 days and on battery power. The repetition restarts a daemon that
# has exited; it has no effect while one runs.
$settings = New-ScheduledTaskSettingsSet -ExecutionTimeLimit ([TimeSpan]::Zero) `
  -AllowStartIfOnBatteries -DontStopIfGoingOnBatteries -MultipleInstances IgnoreNew
$repetition = New-ScheduledTaskTrigger -Once -At (Get-Date) -RepetitionInterval (New-TimeSpan -Minutes 1)
$action = New-ScheduledTaskAction -Execute $launcher -Argument $arguments

Register-ScheduledTask -TaskName "Flette $Kind" -Action $action -Trigger $trigger, $repetition `
  -Principal $principal -Settings $settings -Force
Start-ScheduledTask -TaskName "Flette $Kind"
