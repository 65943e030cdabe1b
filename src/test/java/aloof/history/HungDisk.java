package aloof.history;

import static java.lang.constant.ConstantDescs.CD_String;
import static java.lang.constant.ConstantDescs.CD_boolean;
import static java.lang.constant.ConstantDescs.CD_long;
import static java.lang.constant.ConstantDescs.CD_void;
import static java.lang.constant.ConstantDescs.INIT_NAME;

import com.sun.tools.attach.VirtualMachine;
import java.io.File;
import java.io.InputStream;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeElement;
import java.lang.classfile.CodeTransform;
import java.lang.classfile.Label;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.lang.instrument.ClassFileTransformer;
import java.lang.instrument.Instrumentation;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.ProtectionDomain;
import java.util.concurrent.locks.LockSupport;
import java.util.jar.Attributes;
import java.util.jar.JarEntry;
import java.util.jar.JarOutputStream;
import java.util.jar.Manifest;

/**
 * Hangs a running process's disk without root. This class is loaded into it as an agent, and makes
 * every sync of the JDK wait while a marker file exists.
 */
public final class HungDisk implements ClassFileTransformer, CodeTransform {
  private static final String CHANNEL = "sun.nio.ch.FileChannelImpl";
  private static final long POLL_NANOS = 20_000_000;

  private final String marker;

  private HungDisk(String marker) {
    this.marker = marker;
  }

  /** Returns what ends the hang. */
  static Runnable begin(long pid, Path scratch) throws Exception {
    Path marker = Files.createTempFile(scratch, "hung", "").toAbsolutePath();
    VirtualMachine process = VirtualMachine.attach(Long.toString(pid));
    try {
      process.loadAgent(agentJar(scratch).toString(), marker.toString());
    } finally {
      process.detach();
    }
    return () -> marker.toFile().delete();
  }

  private static Path agentJar(Path scratch) throws Exception {
    Manifest manifest = new Manifest();
    Attributes attributes = manifest.getMainAttributes();
    attributes.put(Attributes.Name.MANIFEST_VERSION, "1.0");
    attributes.putValue("Agent-Class", HungDisk.class.getName());
    attributes.putValue("Can-Retransform-Classes", "true");
    String entry = HungDisk.class.getName().replace('.', '/') + ".class";
    Path jar = Files.createTempFile(scratch, "agent", ".jar").toAbsolutePath();
    try (var out = new JarOutputStream(Files.newOutputStream(jar), manifest);
        InputStream code = HungDisk.class.getResourceAsStream("/" + entry)) {
      out.putNextEntry(new JarEntry(entry));
      code.transferTo(out);
    }
    return jar;
  }

  /** Runs in the other process. */
  public static void agentmain(String marker, Instrumentation jvm) throws Exception {
    HungDisk hang = new HungDisk(marker);
    jvm.addTransformer(hang, true);
    jvm.retransformClasses(Class.forName(CHANNEL));
    jvm.removeTransformer(hang);
  }

  @Override
  public byte[] transform(
      ClassLoader loader, String name, Class<?> loaded, ProtectionDomain domain, byte[] code) {
    if (loaded == null || !loaded.getName().equals(CHANNEL)) {
      return null;
    }
    ClassFile files = ClassFile.of();
    return files.transformClass(
        files.parse(code),
        ClassTransform.transformingMethodBodies(
            method -> method.methodName().equalsString("force"), this));
  }

  /** Writes {@code while (new File(marker).exists()) LockSupport.parkNanos(POLL_NANOS);}. */
  @Override
  public void atStart(CodeBuilder code) {
    ClassDesc file = ClassDesc.of(File.class.getName());
    Label look = code.newBoundLabel();
    Label thawed = code.newLabel();
    code.new_(file)
        .dup()
        .ldc(marker)
        .invokespecial(file, INIT_NAME, MethodTypeDesc.of(CD_void, CD_String))
        .invokevirtual(file, "exists", MethodTypeDesc.of(CD_boolean))
        .ifeq(thawed)
        .loadConstant(POLL_NANOS)
        .invokestatic(
            ClassDesc.of(LockSupport.class.getName()),
            "parkNanos",
            MethodTypeDesc.of(CD_void, CD_long))
        .goto_(look)
        .labelBinding(thawed);
  }

  @Override
  public void accept(CodeBuilder code, CodeElement element) {
    code.with(element);
  }
}
