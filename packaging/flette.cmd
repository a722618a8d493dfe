@echo off
rem Runs Flette from a release on Windows. JAVA_HOME must be a JDK 25.
setlocal
for %%D in ("%~dp0..") do set "ROOT=%%~fD"
if not exist "%JAVA_HOME%\bin\java.exe" (
  echo flette: set JAVA_HOME to a JDK 25, for example from https://adoptium.net 1>&2
  exit /b 1
)
set RELEASE_COUNT=0
for %%J in ("%ROOT%\lib\flette-cli-*.jar") do set /a RELEASE_COUNT+=1 >nul
if %RELEASE_COUNT% gtr 1 (
  echo flette: the lib directory has the jars of several releases. Unpack the new release into an empty directory. 1>&2
  exit /b 1
)
if not defined FLETTE_HOME set "FLETTE_HOME=%LOCALAPPDATA%\Flette"
set PROFILE=command
if "%~1"=="backup" set PROFILE=backup
if "%~1"=="device" set PROFILE=device
if "%~1"=="server" set PROFILE=light
set JAVA="%JAVA_HOME%\bin\java.exe" "@%ROOT%\bin\lib\java.options" "@%ROOT%\bin\lib\flette.options" "@%ROOT%\bin\lib\%PROFILE%.options" -cp "%ROOT%\lib\*"
set JAVA=%JAVA% "-Djava.library.path=%ROOT%\windows" "-Dorg.sqlite.lib.path=%ROOT%\windows" "-DZstdNativePath=%ROOT%\windows\zstd-jni.dll"
if "%~1 %~2"=="server run" set JAVA=%JAVA% "@%ROOT%\bin\lib\server.options"

rem The log marks a training that was tried, so that a failed one is not repeated.
set "CACHE=%ROOT%\windows-@BUILD@.aot"
if not exist "%CACHE%.log" %JAVA% "-XX:AOTCacheOutput=%CACHE%" no.flette.cli.AotTraining 30 >"%CACHE%.log" 2>&1
if exist "%CACHE%" set JAVA=%JAVA% "-XX:AOTCache=%CACHE%"

%JAVA% %FLETTE_JAVA_OPTS% no.flette.cli.Main %*
exit /b %ERRORLEVEL%
