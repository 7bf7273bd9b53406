package holdup.flink.weaver;

import static net.bytebuddy.matcher.ElementMatchers.isConstructor;
import static net.bytebuddy.matcher.ElementMatchers.named;
import static net.bytebuddy.matcher.ElementMatchers.takesArgument;
import static net.bytebuddy.matcher.ElementMatchers.takesArguments;

import java.lang.instrument.ClassFileTransformer;
import java.lang.instrument.Instrumentation;
import java.security.ProtectionDomain;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import net.bytebuddy.ByteBuddy;
import net.bytebuddy.ClassFileVersion;
import net.bytebuddy.asm.Advice;
import net.bytebuddy.description.method.MethodDescription;
import net.bytebuddy.description.modifier.FieldManifestation;
import net.bytebuddy.description.modifier.FieldPersistence;
import net.bytebuddy.description.modifier.Visibility;
import net.bytebuddy.description.type.TypeDescription;
import net.bytebuddy.dynamic.ClassFileLocator;
import net.bytebuddy.dynamic.DynamicType;
import net.bytebuddy.dynamic.scaffold.TypeValidation;
import net.bytebuddy.implementation.FieldAccessor;
import net.bytebuddy.matcher.ElementMatcher;
import net.bytebuddy.pool.TypePool;

/**
 * Rewrites Flink's classes. All are rewritten before the first is loaded, so either every hook is in place, or
 * {@link #install} throws and Flink runs untouched.
 */
public final class Weaver {
  private static final String RUNTIME = "org.apache.flink.runtime.";
  private static final String NETWORK = RUNTIME + "io.network.";
  private static final String STREAMING = "org.apache.flink.streaming.";
  private static final String TASKS = STREAMING + "runtime.tasks.";
  private static final String TABLE = "org.apache.flink.table.runtime.operators.";
  private static final String DISPATCHER = RUNTIME + "dispatcher.Dispatcher";
  private static final String FACTORY = RUNTIME + "deployment.TaskDeploymentDescriptorFactory";
  private static final String DESCRIPTOR = RUNTIME + "deployment.TaskDeploymentDescriptor";
  private static final String ATTEMPT_ID = RUNTIME + "executiongraph.ExecutionAttemptID";
  private static final String TASK = RUNTIME + "taskmanager.Task";
  private static final String SUBPARTITION = NETWORK + "partition.PipelinedSubpartition";
  private static final String POOL = NETWORK + "buffer.LocalBufferPool";
  private static final String EXECUTOR = TASKS + "mailbox.MailboxExecutorImpl";
  private static final String ASYNC = STREAMING + "api.operators.async.AsyncWaitOperator";
  private static final String REQUEST = ASYNC + "$ResultHandler";
  private static final String SOURCE_METRICS = RUNTIME + "metrics.groups.InternalSourceReaderMetricGroup";

  private final ClassFileLocator files = new ClassFileLocator.Compound(
      ClassFileLocator.ForClassLoader.of(Weaver.class.getClassLoader()),
      ClassFileLocator.ForClassLoader.ofSystemLoader());
  // The JDK's classes are loaded, not parsed, since they may be newer than Byte Buddy.
  private final TypePool types = new TypePool.Default.WithLazyResolution(
      new TypePool.CacheProvider.Simple(), files, TypePool.Default.ReaderMode.FAST,
      TypePool.ClassLoading.ofPlatformLoader());
  private final Map<String, DynamicType.Builder<?>> edits = new HashMap<>();

  private Weaver() {}

  public static void install(Instrumentation instrumentation) {
    final Weaver weaver = new Weaver();
    weaver.plan();
    weaver.planCheckpoints();
    weaver.planWatermarks();
    weaver.planCounts();
    weaver.planKeyedRequests();
    weaver.sampleKeys("AbstractStreamOperator", "setKeyContextElement");
    weaver.sampleKeys("AbstractStreamOperatorV2", "internalSetKeyContextElement");
    final Map<String, byte[]> rewritten = new ConcurrentHashMap<>();
    weaver.edits.forEach((name, edit) -> rewritten.put(name.replace('.', '/'), edit.make(weaver.types).getBytes()));
    instrumentation.addTransformer(new ClassFileTransformer() {
      @Override
      public byte[] transform(ClassLoader loader, String name, Class<?> old, ProtectionDomain domain, byte[] bytes) {
        return loader == ClassLoader.getSystemClassLoader() && name != null ? rewritten.get(name) : null;
      }
    });
  }

  private void plan() {
    List.of(FACTORY, DESCRIPTOR, ATTEMPT_ID, TASK, SUBPARTITION, POOL, EXECUTOR, REQUEST).forEach(this::tag);
    hook(FACTORY, named("createDeploymentDescriptor"), "Deploy");
    hook(DISPATCHER, named("createJobMasterRunner"), "TakeJob");
    hook(RUNTIME + "executiongraph.Execution", named("processFail"), "Fail");
    hook(DISPATCHER, named("cancelJob"), "CancelJob");
    hook(DISPATCHER, named("shutDownCluster"), "StopCluster");
    hook(RUNTIME + "taskexecutor.TaskExecutor", named("submitTask"), "Submit");
    hook(RUNTIME + "taskexecutor.TaskExecutor", named("disconnectJobManagerConnection"), "Disconnect");
    hook(RUNTIME + "executiongraph.Execution", named("suspend"), "GiveUp");
    hook(RUNTIME + "scheduler.DefaultScheduler", named("handleGlobalFailure"), "FailGlobally");
    hook(RUNTIME + "scheduler.adaptive.AdaptiveScheduler", named("handleGlobalFailure"), "FailGlobally");
    hook(RUNTIME + "executiongraph.Execution", named("cancel"), "AskToCancel");
    hook(RUNTIME + "taskexecutor.TaskExecutor", named("cancelTask"), "Cancel");
    hook(TASK, isConstructor(), "Construct");
    hook(TASK, named("doRun"), "Start");
    hook(TASK, named("releaseResources"), "Release");
    hook(TASKS + "StreamTask", named("restore"), "Restore");
    hook(TASKS + "StreamTask", named("restoreStateAndGates"), "Begin");
    hook(TASKS + "mailbox.GaugePeriodTimer", isConstructor(), "Suspend");
    hook(TASKS + "mailbox.TaskMailboxImpl", named("take"), "TakeMail");
    hook(TASKS + "mailbox.Mail", named("run"), "RunMail");
    hook(ASYNC, named("open"), "OpenAsync");
    hook(REQUEST, isConstructor(), "Ask");
    hook(REQUEST, named("complete"), "TakeReply");
    hook(EXECUTOR, named("yield"), "Yield");
    hook(SUBPARTITION, named("notifyDataAvailable"), "Offer");
    hook(SUBPARTITION, named("pollBuffer"), "Send");
    measure(SUBPARTITION, named("addBuffer"), "QueueBuffer");
    hook(SUBPARTITION, named("release"), "CloseLink");
    hook(NETWORK + "partition.consumer.LocalInputChannel", named("getNextBuffer"), "Receive");
    hook(NETWORK + "partition.consumer.RemoteInputChannel", named("getNextBuffer"), "Receive");
    hook(NETWORK + "partition.consumer.RecoveredInputChannel", named("getNextBuffer"), "Recover");
    hook(NETWORK + "partition.BufferWritingResultPartition", named("requestNewBufferBuilderFromPool"), "BeginBuffer");
    hook(POOL, named("requestBufferBuilderBlocking"), "AwaitBuffer");
    tag(SOURCE_METRICS);
    hook(SOURCE_METRICS, named("setPendingRecordsGauge"), "SetBacklogGauge");
  }

  private void planCheckpoints() {
    final String barriers = STREAMING + "runtime.io.checkpointing.SingleCheckpointBarrierHandler";
    final String upload = TASKS + "AsyncCheckpointRunnable";
    hook(barriers, named("processBarrier"), "TakeBarrier");
    hook(barriers, named("processEndOfPartition"), "EndInput");
    hook(TASKS + "StreamTask", named("performCheckpoint"), "Checkpoint");
    tag(upload);
    hook(upload, isConstructor(), "KeepVitals");
    hook(upload, named("run"), "Upload");

    addField(ATTEMPT_ID, "holdupCheckpoint", "holdup.flink.Checkpoints$Carrier");
    measure(RUNTIME + "checkpoint.CheckpointFailureManager", named("handleCheckpointException"), "AbortCheckpoint");
    measure(RUNTIME + "taskexecutor.TaskExecutor", named("abortCheckpoint"), "HearOfAbort");
    measure(RUNTIME + "taskexecutor.TaskExecutor", named("confirmCheckpoint"), "HearOfCompletion");
  }

  private void planCounts() {
    final Map<String, String> afterEachRecord = Map.of(
        STREAMING + "runtime.io.AbstractStreamTaskNetworkInput", "processElement",
        TASKS + "SourceOperatorStreamTask$AsyncDataOutputToOutput", "emitRecord");
    afterEachRecord.forEach((name, method) -> {
      tag(name);
      measure(name, isConstructor(), "KeepSubtask");
      measure(name, named(method), "EndRecord");
    });
  }

  // Asynchronous state came with Flink 2.0, and the two SQL operators with 2.1. An installation may leave SQL out.
  private void planKeyedRequests() {
    final String controller = RUNTIME + "asyncprocessing.AsyncExecutionController";
    if (!describe(controller).getDeclaredMethods().filter(named("waitForNewMails")).isEmpty()) {
      measure(controller, named("waitForNewMails"), "AwaitAnswer");
    }
    watchLookUps(TABLE + "TableKeyedAsyncWaitOperator", "KeyedResultHandler", isConstructor());
    watchLookUps(TABLE + "join.deltajoin.StreamingDeltaJoinOperator", "ReusableKeyedResultHandler", named("reset"));
  }

  private void watchLookUps(String operator, String handler, ElementMatcher<? super MethodDescription> asks) {
    if (types.describe(operator).isResolved()) {
      final String request = operator + "$" + handler;
      tag(request);
      hook(operator, named("open"), "OpenAsync");
      measure(request, asks, "AskByKey");
      hook(request, named("complete"), "TakeReply");
    }
  }

  private void planWatermarks() {
    final String output = STREAMING + "runtime.io.RecordWriterOutput";
    hook(STREAMING + "api.operators.AbstractStreamOperator", named("emitWatermarkDirectly").and(takesArguments(1)),
        "PassWatermark");
    tag(output);
    hook(output, isConstructor(), "KeepVitals");
    hook(output, named("emitWatermark").and(takesArgument(0, named(STREAMING + "api.watermark.Watermark"))),
        "SendWatermark");
    hook(output, named("emitWatermarkStatus"), "SendIdleness");

    final String source = STREAMING + "api.operators.SourceOperator";
    final String coordinator = RUNTIME + "source.coordinator.SourceCoordinator";
    final String report = RUNTIME + "source.event.ReportedWatermarkEvent";
    final String answer = RUNTIME + "source.event.WatermarkAlignmentEvent";
    List.of(report, answer).forEach(this::tag);
    hook(report, isConstructor(), "ReportWatermark");
    hook(coordinator, named("handleEventFromOperator"), "TakeReport");
    hook(coordinator, named("announceCombinedWatermark"), "Announce");
    hook(answer, isConstructor(), "Answer");
    hook(source, named("handleOperatorEvent"), "TakeAnswer");
    hook(source, named("getAvailableFuture"), "AwaitSource");
  }

  private void sampleKeys(String operator, String method) {
    final String name = STREAMING + "api.operators." + operator;
    edits.put(name, edit(name)
        .defineField("holdupUntilKey", int.class, Visibility.PRIVATE, FieldPersistence.TRANSIENT));
    hook(name, named(method), "SetKey");
  }

  private void tag(String name) {
    addField(name, "holdupTag", "holdup.flink.Tagged");
  }

  private void addField(String name, String field, String accessors) {
    edits.put(name, edit(name)
        .defineField(field, Object.class, Visibility.PRIVATE, FieldManifestation.VOLATILE)
        .implement(describe(accessors))
        .intercept(FieldAccessor.ofField(field)));
  }

  private void hook(String name, ElementMatcher<? super MethodDescription> methods, String advice) {
    weave(name, methods, "Advices$" + advice);
  }

  private void measure(String name, ElementMatcher<? super MethodDescription> methods, String advice) {
    weave(name, methods, "MeasureAdvices$" + advice);
  }

  private void weave(String name, ElementMatcher<? super MethodDescription> methods, String advice) {
    if (describe(name).getDeclaredMethods().filter(methods).isEmpty()) {
      throw new IllegalStateException(name + " has no method that matches " + methods);
    }
    final TypeDescription code = describe("holdup.flink.weaver." + advice);
    edits.put(name, edit(name).visit(Advice.to(code, files).on(methods)));
  }

  private DynamicType.Builder<?> edit(String name) {
    return edits.computeIfAbsent(name, absent ->
        new ByteBuddy(ClassFileVersion.JAVA_V11).with(TypeValidation.DISABLED).redefine(describe(name), files));
  }

  private TypeDescription describe(String name) {
    return types.describe(name).resolve();
  }
}
