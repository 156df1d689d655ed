//! Requests from the admin API to the hub's state machine, and their replies.

use zoweave_protocol::Alert;

use crate::status::HubStatus;

#[derive(Debug)]
pub enum Command {
    GetStatus,
    ListAlerts,
}

#[derive(Debug)]
pub enum Reply {
    Status(Box<HubStatus>),
    Alerts(Vec<Alert>),
}
