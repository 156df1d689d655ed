//! Checks whether a hub has a majority of its group nearby. Each of its messages waits for one.

use zoweave_protocol::HubEntry;
use zoweave_protocol::federation::FederationFile;

use super::report::Report;

/// Round trips within one area are mostly shorter, and those across an ocean are longer.
const FAR_ROUND_TRIP_MS: u32 = 60;

/// `members` starts with the home hub, which measured `round_trip_ms` to its majority.
pub fn check_placement(
    report: &mut Report,
    file: &FederationFile,
    members: &[HubEntry],
    round_trip_ms: Option<u32>,
) {
    let (name, area) = (&members[0].name, file.get_area(&members[0]));
    let local_count = members.iter().filter(|hub| file.get_area(hub) == area).count();
    let majority_count = members.len() / 2 + 1;
    let distance = round_trip_ms.map(|round_trip_ms| {
        format!("{name} reaches a majority of its group in {round_trip_ms} ms")
    });
    match (area, distance) {
        (Some(area), distance) if local_count < majority_count => {
            let message = format!(
                "area {area:?} has {local_count} members of the group of {name}, and a majority is \
                 {majority_count}{}",
                distance.map(|text| format!("; {text}")).unwrap_or_default()
            );
            let remedy = "ask a maintainer to run `zoweave federation reassign-cosigners`; if that \
                changes nothing, the area needs more operators, regions or failure domains";
            report.add_warning("placement", message, remedy);
        }
        (_, Some(distance)) if round_trip_ms >= Some(FAR_ROUND_TRIP_MS) => {
            let remedy = "ask a maintainer to put nearby hubs into one area with `zoweave federation \
                set-area`, and then to run `zoweave federation reassign-cosigners`";
            report.add_warning(
                "placement",
                format!("{distance}, which delays each message"),
                remedy,
            );
        }
        (_, Some(distance)) => report.add_success("placement", distance),
        (_, None) => {}
    }
}

#[cfg(test)]
mod tests {
    use zoweave_protocol::{HubDescriptor, HubId, SigningKey, Timestamp};

    use super::super::report::Severity;
    use super::*;

    #[test]
    fn far_majority_is_found_by_its_round_trip_or_by_its_areas() {
        let describe_hub = |index| HubDescriptor {
            name: format!("hub{index}"),
            id: HubId([index; 32]),
            operator: format!("operator{index}"),
            address: format!("hub{index}.example:7410"),
            location: Default::default(),
        };
        let (hubs, key) = ((0..6).map(describe_hub).collect(), SigningKey::from_seed([1; 32]));
        let base = FederationFile::create_signed(hubs, &key, Timestamp(0));
        for (local_count, round_trip_ms, expected_count) in [
            (0, Some(59), 0),
            (0, Some(60), 1),
            (0, None, 0),
            (3, None, 1),
            (3, Some(1), 1),
            (4, Some(1), 0),
            (4, Some(200), 1),
        ] {
            let (mut file, mut report) = (base.clone(), Report::default());
            let names = Vec::from_iter((0..local_count).map(|index| format!("hub{index}")));
            file.set_area(&names, "europe").unwrap();
            check_placement(&mut report, &file, &file.hubs, round_trip_ms);
            let warning_count = report.count_findings(Severity::Warning);
            assert_eq!(warning_count, expected_count, "{local_count}, {round_trip_ms:?}");
        }
    }
}
