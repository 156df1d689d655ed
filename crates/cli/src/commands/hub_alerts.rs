//! `zoweave hub alerts`.

use std::collections::BTreeMap;

use anyhow::Result;
use zoweave_hub::server::{AlertGroup, HubDirectory};
use zoweave_runtime::alerts::NumberedAlert;

use crate::admin_client::AdminClient;
use crate::output::{Output, escape_text, format_optional, format_rows};

/// A cloned node raises one alert per agent, which would bury all others.
const MAX_ROWS_PER_GROUP: usize = 10;

pub async fn print_alerts(directory: &HubDirectory, lists_all: bool, output: Output) -> Result<()> {
    let admin = AdminClient::new(directory)?;
    let (alerts, groups) = (admin.list_alerts().await?, admin.list_alert_groups().await?);
    let (mut rows, mut row_counts) = (Vec::new(), BTreeMap::<_, usize>::new());
    for NumberedAlert { alert, invitation, .. } in alerts.iter().rev() {
        let row_count = row_counts.entry((alert.kind, invitation)).or_default();
        *row_count += 1;
        if lists_all || *row_count <= MAX_ROWS_PER_GROUP {
            rows.push([
                alert.raised_at.to_string(),
                alert.kind.as_str().to_owned(),
                format_optional(alert.agent),
                alert.detail.clone(),
            ]);
        }
    }
    let omitted_count = alerts.len() - rows.len();
    let mut text = format_rows(["RAISED", "KIND", "AGENT", "DETAIL"], rows.into_iter().rev());
    if omitted_count > 0 {
        text += &format!("\n{omitted_count} similar alerts are omitted; --all lists them.");
    }
    text.extend(groups.iter().rev().map(format_group));
    output.print(&alerts, text)
}

fn format_group(group: &AlertGroup) -> String {
    let NumberedAlert { alert, invitation, action, .. } = &group.latest;
    let label = escape_text(group.invitation_label.as_deref().unwrap_or_default());
    let origin = invitation.map(|id| format!(" from invitation {id} {label}")).unwrap_or_default();
    format!(
        "\n\n{}: {}{}\n  action: {action}",
        alert.kind.as_str(),
        group.alert_count,
        origin.trim_end()
    )
}
