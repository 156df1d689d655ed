//! Step 2 of a view change: which of the last view's logs the new one is built from.
//!
//! The process that installed a log has every report that was confirmed in its view. So has a
//! restarted primary, whose rollback counter covers those reports. A restarted backup's does not.

use zoweave_protocol::mutation::{self, Rule};
use zoweave_protocol::wire::view::{LogDescription, ViewReply, ViewRequest};
use zoweave_protocol::{HubId, View};

use super::log_copy::CopyMode;
use super::member::{Decision, Member};
use super::requests::Purpose;
use crate::Context;

pub(super) struct LogSources {
    last_number: u64,
    /// The view whose entries the new log lacks. It is the last view until a source suffices.
    pub missing_view: Option<View>,
    /// The last view's primary, and then its backup.
    sources: Vec<(HubId, Option<LogDescription>)>,
    /// Once they are decided, the copies that have not started, the next one last.
    remaining_copies: Option<Vec<PlannedCopy>>,
}

type PlannedCopy = (HubId, LogDescription, CopyMode);

impl LogSources {
    pub fn is_undecided(&self) -> bool {
        self.remaining_copies.is_none()
    }

    pub fn add_description(&mut self, hub: HubId, description: LogDescription) {
        if let Some((_, known)) = self.sources.iter_mut().find(|(source, _)| *source == hub) {
            *known = Some(description);
        }
    }

    /// Returns the logs whose merge has every confirmed report, if those that answered suffice.
    fn select_logs(&self, hub: HubId) -> Option<Vec<(HubId, LogDescription)>> {
        let is_complete = |log: &LogDescription| {
            (log.tag >= self.last_number || mutation::is_removed(Rule::SourceHasLastViewTag))
                && (!log.is_copying || mutation::is_removed(Rule::CopyingLogIsIncomplete))
        };
        let mut logs: Vec<_> =
            self.sources.iter().filter_map(|(source, log)| Some((*source, log.clone()?))).collect();
        let can_merge = matches!(&logs[..], [(_, primary), (_, backup)]
            if is_complete(primary) && (is_complete(backup) || backup.tag == self.last_number));
        logs.sort_by_key(|(source, _)| *source != hub);
        let sufficient = logs.iter().find(|(_, log)| {
            is_complete(log) && (log.is_live || mutation::is_removed(Rule::RestartNeedsBothLogs))
        });
        sufficient.map(|log| vec![log.clone()]).or(can_merge.then_some(logs))
    }

    /// Returns the restarted primary's log, unless the backup is known to have been restored. The
    /// members that store the primary's counter may then have been restored too.
    fn select_primary_log(&self) -> Option<Vec<(HubId, LogDescription)>> {
        let [(primary, Some(log)), (_, backup)] = &self.sources[..] else { return None };
        let has_last_tag = |log: &LogDescription| log.tag >= self.last_number;
        (has_last_tag(log) && !log.is_copying && backup.as_ref().is_none_or(has_last_tag))
            .then(|| vec![(*primary, log.clone())])
    }
}

impl Member {
    pub fn describe_log(&mut self, context: &mut Context, number: u64) -> Decision {
        if !self.raise_promise(context, number) {
            return Decision::Refuse;
        }
        self.readable_number = number;
        Decision::Reply(ViewReply::LogDescription(self.log.describe()))
    }

    pub fn request_descriptions(
        &mut self,
        context: &mut Context,
        last_view: Option<View>,
    ) -> LogSources {
        // After restores of a majority, a view of this hub's former process can exceed its current one.
        // The log is then replaced, so the nodes must attach again to report their entries.
        let is_own_view = |view: View| {
            view.primary == self.hub
                && (self.primary.is_none() || view.number <= self.log.view_number())
        };
        if !last_view.is_none_or(is_own_view) {
            self.follows_other_primary = true;
            self.end_primary(context);
        }
        let mut sources = Vec::new();
        for source in last_view.into_iter().flat_map(|view| [view.primary, view.backup]) {
            let description = if source == self.hub {
                Some(self.log.describe())
            } else if context.federation.get_hub(source).is_none() {
                None
            } else {
                let request = ViewRequest::DescribeLog { number: self.promised_number() };
                self.send_request(context, Purpose::Proposal, [source], request);
                None
            };
            sources.push((source, description));
        }
        let last_number = last_view.map_or(0, |view| view.number);
        LogSources { last_number, missing_view: last_view, sources, remaining_copies: None }
    }

    /// Returns whether this member's log has become the new view's.
    pub fn poll_log_sources(&mut self, context: &mut Context, sources: &mut LogSources) -> bool {
        if sources.is_undecided() {
            sources.remaining_copies = self.plan_copies(context, sources);
        }
        let Some(copies) = &mut sources.remaining_copies else { return false };
        while self.copy.as_ref().is_none_or(|copy| copy.is_complete()) {
            let Some((source, log, mode)) = copies.pop() else {
                self.cancel_copy();
                return true;
            };
            self.start_copy(context, source, &log.fingerprints, mode);
        }
        false
    }

    pub fn warn_of_lost_log(&self) {
        let home = self.group.home;
        tracing::warn!(%home, "no hub has the session log; nodes will report theirs again");
    }

    fn plan_copies(
        &mut self,
        context: &mut Context,
        sources: &mut LogSources,
    ) -> Option<Vec<PlannedCopy>> {
        let mut logs = sources.select_logs(self.hub);
        if logs.is_none() {
            let sent_at = self.requests.get_oldest_time(Purpose::Proposal).unwrap_or_default();
            let is_waiting = sources.sources.iter().any(|(source, log)| {
                // No view can be installed without the only other member.
                let is_required = self.group.cosigners == [*source];
                log.is_none()
                    && context.federation.get_hub(*source).is_some()
                    && (is_required || !self.poll_source(context, *source, sent_at))
            });
            (!is_waiting).then_some(())?;
            logs = sources.select_primary_log();
        }
        if let Some(logs) = &logs {
            sources.missing_view = logs.iter().filter_map(|(_, log)| log.missing_view).max();
        } else if sources.sources.iter().all(|(_, log)| log.is_some()) {
            sources.missing_view.take().inspect(|_| self.warn_of_lost_log());
        }
        self.log.raise_missing_view(&mut context.io.store, sources.missing_view);
        let Some(logs) = logs else {
            return Some(vec![(self.hub, LogDescription::default(), CopyMode::Replace)]);
        };
        let mut copies = Vec::new();
        for (index, (source, log)) in logs.into_iter().enumerate().rev() {
            let merge = CopyMode::Merge { is_source_copying: log.is_copying };
            let mode = if index == 0 { CopyMode::Replace } else { merge };
            copies.extend((source != self.hub).then_some((source, log, mode)));
        }
        Some(copies)
    }
}
