package aloof.cli.common;

import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintStream;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import javax.management.JMException;
import javax.management.JMRuntimeException;
import javax.management.ObjectName;

/**
 * Saves the classes that a load or a run has needed, in the JVM's own format, where the launcher
 * has asked for that. Later commands map them, and start a third sooner.
 */
public final class ClassArchive {
  private ClassArchive() {}

  /** After a command that worked, so that the archive has the classes of a whole one. */
  public static void saveIfAsked() {
    String file = System.getProperty("aloof.classArchive");
    if (file == null) {
      return;
    }
    // Commands that end together each write their own, and none is read half written.
    String draft = file + "." + ProcessHandle.current().pid();
    // The JDK announces the archive among the results.
    PrintStream results = System.out;
    System.setOut(new PrintStream(OutputStream.nullOutputStream()));
    try {
      try {
        ManagementFactory.getPlatformMBeanServer()
            .invoke(
                new ObjectName("com.sun.management:type=DiagnosticCommand"),
                "vmCds",
                new Object[] {new String[] {"dynamic_dump", '"' + draft + '"'}},
                new String[] {String[].class.getName()});
        Files.move(Path.of(draft), Path.of(file), StandardCopyOption.ATOMIC_MOVE);
      } finally {
        System.setOut(results);
        Files.deleteIfExists(Path.of(draft));
      }
    } catch (JMException | JMRuntimeException | IOException _) {
      // The command has succeeded, and only the next one's start is at stake.
    }
  }
}
