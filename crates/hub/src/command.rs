//! Requests from the admin API to the hub's state machine, and their replies.

use zoweave_protocol::Alert;

#[derive(Debug)]
pub enum Command {
    ListAlerts,
}

#[derive(Debug)]
pub enum Reply {
    Alerts(Vec<Alert>),
}
