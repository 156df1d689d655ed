//! The tables that show where the time goes in each phase.

use super::hosts::HostLoad;
use super::phases::{HubSpread, LastHub, MachineShares, PhaseReport};
use super::text::{Table, build_row, format_milliseconds};
use super::{Percentiles, Report};

impl Report {
    pub(super) fn build_phase_tables(&self) -> [Table; 7] {
        [
            self.build_wait_table(),
            self.build_traffic_wait_table(),
            self.build_hub_table(),
            self.build_last_hub_table(),
            self.build_last_host_table(),
            self.build_machine_table(),
            self.build_cost_table(),
        ]
    }

    /// Omits the phases in which no message was scheduled.
    fn build_phase_table<Rows: IntoIterator<Item = Vec<String>>>(
        &self,
        header: &[&str],
        build_rows: impl Fn(&PhaseReport) -> Rows,
    ) -> Table {
        let mut table = vec![header.iter().map(|&title| title.to_owned()).collect()];
        for (name, phase) in &self.phases {
            if phase.waits.latency_ms.count > 0 {
                let rows = build_rows(phase).into_iter();
                table.extend(rows.map(|row| [vec![name.clone()], row].concat()));
            }
        }
        table
    }

    fn build_wait_table(&self) -> Table {
        let header = [
            "ms: p50; p99",
            "seconds",
            "overhead",
            "known peer",
            "handler",
            "limit",
            "delivered",
            "limit",
            "in one area",
            "longest",
            "while online",
        ];
        self.build_phase_table(&header, |phase| {
            let waits = &phase.waits;
            [build_row![
                format!("{}-{}", phase.start_seconds, phase.end_seconds),
                format_percentiles(waits.overhead_ms),
                format_percentiles(waits.known_overhead_ms),
                format_percentiles(waits.handler_latency_ms),
                format_percentiles(phase.handler_limit_ms),
                format_percentiles(waits.latency_ms),
                format_percentiles(phase.limit_ms),
                format_percentiles(waits.local_latency_ms),
                format_milliseconds(waits.latency_ms.max),
                format_milliseconds(waits.online_latency_ms.max),
            ]]
        })
    }

    fn build_traffic_wait_table(&self) -> Table {
        let header = ["ms: p50; p99", "traffic", "overhead", "delivered", "longest"];
        self.build_phase_table(&header, |phase| {
            let is_detail = self.phases.len() > 1 && self.traffic.len() > 1;
            let traffic = phase.traffic.iter();
            let traffic = traffic.filter(|(_, waits)| is_detail && waits.latency_ms.count > 0);
            Vec::from_iter(traffic.map(|(name, waits)| {
                build_row![
                    name.escape_debug(),
                    format_percentiles(waits.overhead_ms),
                    format_percentiles(waits.latency_ms),
                    format_milliseconds(waits.latency_ms.max),
                ]
            }))
        })
    }

    fn build_hub_table(&self) -> Table {
        let header = ["hubs, ms: 50%; 90%; last", "finished after the phase", "longest wait"];
        let format_spread = |&HubSpread { p50, p90, max }: &HubSpread| {
            [p50, p90, max].map(format_milliseconds).join("; ")
        };
        self.build_phase_table(&header, |phase| {
            [[&phase.hub_finish_ms, &phase.hub_longest_wait_ms].map(format_spread).into()]
        })
    }

    fn build_last_hub_table(&self) -> Table {
        let header = [
            "last hubs",
            "hub",
            "longest wait",
            "to hub",
            "first contact",
            "fault at",
            "load / mean",
            "both machines: idle",
            "stolen",
        ];
        let build_hub_row = |last: &LastHub| {
            let format_shares = |get_share: fn(&MachineShares) -> f64| {
                last.machines.each_ref().map(get_share).map(format_share).join("; ")
            };
            build_row![
                last.hub,
                format_milliseconds(last.longest_wait_ms),
                last.recipient_hub,
                if last.is_first_contact { "yes" } else { "no" },
                last.faulty_process.map_or("-".to_owned(), |process| process.to_string()),
                format!("{:.1}", last.relative_load),
                format_shares(|shares| shares.idle),
                format_shares(|shares| shares.stolen),
            ]
        };
        self.build_phase_table(&header, |phase| {
            Vec::from_iter(phase.last_hubs.iter().map(build_hub_row))
        })
    }

    fn build_last_host_table(&self) -> Table {
        let header = [build_row!["last hosts", "host"], HostLoad::build_header()].concat();
        self.build_phase_table(&Vec::from_iter(header.iter().map(String::as_str)), |phase| {
            let hosts = phase.last_hosts.iter();
            Vec::from_iter(hosts.map(|host| [build_row![host.host], host.build_cells()].concat()))
        })
    }

    fn build_machine_table(&self) -> Table {
        let header = ["machines", "computing", "kernel and sending", "disk wait", "stolen", "idle"];
        self.build_phase_table(&header, |phase| {
            let MachineShares { computing, kernel, disk_wait, stolen, idle } =
                phase.machines.shares;
            [[computing, kernel, disk_wait, stolen, idle].map(format_share).into()]
        })
    }

    fn build_cost_table(&self) -> Table {
        let header = [
            "per message: hubs; nodes",
            "CPU ms",
            "syncs",
            "frames",
            "wake-ups",
            "machines: flushes",
            "packets",
            "ms per sync",
        ];
        self.build_phase_table(&header, |phase| {
            let [hub, node] = ["hub", "node"].map(|kind| &phase.per_message[kind]);
            [build_row![
                format!("{:.2}; {:.2}", hub.cpu_ms, node.cpu_ms),
                format!("{:.1}; {:.1}", hub.syncs, node.syncs),
                format!("{:.1}; {:.1}", hub.frames, node.frames),
                format!("{:.1}; {:.1}", hub.wakeups, node.wakeups),
                format!("{:.1}", phase.machines.flushes_per_message),
                format!("{:.1}", phase.machines.packets_per_message),
                format!("{:.2}; {:.2}", hub.sync_ms, node.sync_ms),
            ]]
        })
    }
}

fn format_percentiles(Percentiles { count, p50, p99, .. }: Percentiles) -> String {
    if count == 0 { "-".to_owned() } else { [p50, p99].map(format_milliseconds).join("; ") }
}

pub(super) fn format_share(share: f64) -> String {
    format!("{:.0}%", share * 100.0)
}
