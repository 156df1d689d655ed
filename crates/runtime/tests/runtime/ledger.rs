//! Admission to the accounts of a limited disk.

use zoweave_runtime::store::{Account, AccountKind, AdmissionError, MemoryDisk, Usage};
use zoweave_runtime::{Store, Table, TableId};

const HUB: AccountKind = AccountKind("hub");
const SENDER: AccountKind = AccountKind("sender");
const ITEM_BYTES: u64 = 1 << 20;

fn build_hub_account(hub: u8) -> Account {
    Account::root().child(HUB, &hub)
}

fn build_sender_account(hub: u8, sender: u8) -> Account {
    build_hub_account(hub).child(SENDER, &sender)
}

/// Returns how many items were admitted, and why the next one was not.
fn fill_account(store: &mut Store, account: &Account) -> (u64, AdmissionError) {
    loop {
        if let Err(error) = store.check_admission(account, ITEM_BYTES) {
            return (store.get_usage(account).item_count, error);
        }
        store.charge_account(account, ITEM_BYTES);
        store.set_available_bytes(store.available_bytes() - ITEM_BYTES);
    }
}

#[test]
fn each_account_leaves_space_for_its_siblings() {
    let store = &mut Store::in_memory();
    store.set_available_bytes(1000 * ITEM_BYTES);

    let result = fill_account(store, &build_sender_account(0, 0));
    assert!(matches!(result, (667, AdmissionError::ShareExceeded { kind: SENDER, .. })));
    let result = fill_account(store, &build_sender_account(0, 1));
    assert!(matches!(result, (133, AdmissionError::ShareExceeded { kind: HUB, .. })));
    assert_eq!(fill_account(store, &build_sender_account(1, 0)).0, 133);
}

#[test]
fn quota_of_an_ancestor_applies_on_an_unlimited_disk() {
    for quota in
        [Usage { item_count: 3, ..Usage::MAX }, Usage { byte_count: 3 * ITEM_BYTES, ..Usage::MAX }]
    {
        let account = build_hub_account(0).with_quota(quota).child(SENDER, &0u8);
        let result = fill_account(&mut Store::in_memory(), &account);
        assert!(matches!(result, (3, AdmissionError::QuotaExceeded { kind: HUB, .. })));
    }
}

#[test]
fn write_without_an_account_uses_the_disk_within_its_step() {
    const ROWS: Table<(), Vec<u8>> = Table::new(TableId::new(254, "rows"));
    let mut store = Store::in_memory();
    store.set_available_bytes(4 * ITEM_BYTES);
    assert_eq!(store.check_admission(&Account::root(), ITEM_BYTES), Ok(()));

    store.put(&ROWS, &(), &vec![0; ITEM_BYTES as usize]);

    let result = store.check_admission(&Account::root(), ITEM_BYTES);
    assert!(matches!(result, Err(AdmissionError::DiskFull { .. })));
}

#[test]
fn usage_is_durable_and_an_empty_account_has_no_row() {
    let mut disk = MemoryDisk::new();
    let mut store = disk.open_store();
    for (hub, sender) in [(0, 7), (1, 1), (1, 2), (1, 3), (1, 3), (2, 8)] {
        store.charge_account(&build_sender_account(hub, sender), 10);
    }
    disk.write(store.take_batch().unwrap());
    store.release_account(&build_sender_account(1, 2), 10);
    disk.write(store.take_batch().unwrap());
    disk.sync();

    let (store, hub) = (disk.open_store(), &build_hub_account(1));
    let build_usage = |item_count| Usage { item_count, byte_count: 10 * item_count };
    assert_eq!(store.get_usage(hub), build_usage(3));
    let expected = [(1u8, build_usage(1)), (3, build_usage(2))];
    assert_eq!(store.list_usage(hub, SENDER, None, 10), expected);
    assert_eq!(store.list_usage(hub, SENDER, Some(&1u8), 10), expected[1..]);
}
