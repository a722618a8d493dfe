package no.flette.server.service;

import no.flette.grid.trust.MembershipStore;
import no.flette.platform.Clock;
import no.flette.platform.Scheduler;
import no.flette.server.ServerConfig;
import no.flette.server.feed.CheckpointLog;
import no.flette.server.feed.CommitLog;
import no.flette.server.repair.SelfHealing;
import no.flette.server.retention.GarbageCollector;
import no.flette.server.store.ShareStore;

/** The components of one server that its sessions share. */
public record ServerContext(
    Scheduler scheduler,
    Clock clock,
    MembershipStore membership,
    ServerConfig config,
    ShareStore store,
    CommitLog commitLog,
    CheckpointLog checkpointLog,
    SelfHealing healing,
    GarbageCollector collector,
    NoticeRelay notices) {}
