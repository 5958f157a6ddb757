package io.tidewater.query.session;

import io.tidewater.base.ClusterStatus;
import io.tidewater.base.NodeContext;
import io.tidewater.base.peer.QueryPeers;
import io.tidewater.companion.Companion;
import io.tidewater.engine.QueryEngine;
import io.tidewater.engine.admission.SharedPlaces;
import io.tidewater.follow.Mirror;
import io.tidewater.query.access.Users;
import io.tidewater.query.activity.Activity;
import io.tidewater.query.forward.Forwarder;
import io.tidewater.query.plan.Translations;
import io.tidewater.query.route.MaintainedAnswers;
import io.tidewater.query.route.Router;
import io.tidewater.query.table.TableFiles;
import io.tidewater.query.warm.Workload;
import java.util.function.Supplier;

/** What all the sessions of a node share. */
public record Shared(
        NodeContext context,
        Mirror mirror,
        QueryEngine engine,
        Router router,
        Forwarder forwarder,
        MaintainedAnswers maintained,
        Companion companion,
        SharedPlaces companionPlaces,
        Users users,
        TableFiles tables,
        QueryPeers peers,
        Supplier<ClusterStatus> status,
        Translations translations,
        Activity activity,
        Workload workload,
        QueryMeters meters) {}
