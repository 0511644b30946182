//! The fault scenarios, on this build of `oncekv`. `oncekv-faults scenario --help` says what each checks.

use oncekv_faults::{Bench, Scenario};

macro_rules! scenarios {
    (drives: $drives:literal, $($test:ident: $scenario:ident,)*) => {$(
        #[test]
        fn $test() -> anyhow::Result<()> {
            let (binary, folder) = (env!("CARGO_BIN_EXE_oncekv").into(), env!("CARGO_TARGET_TMPDIR").into());
            Scenario::$scenario.run(&Bench { binary, folder, seed: 1, drives: $drives, ..Bench::default() })
        }
    )*};
}

scenarios! {
    drives: false,
    every_kind_of_fault_keeps_the_record_right: EveryFault,
    crashes_while_sorting_lose_and_revive_nothing: SortingBriefly,
    the_cut_off_side_refuses: CutOff,
    a_hung_node_gives_way_to_its_successor: HungNode,
    an_empty_node_frees_one_that_rebooted_beside_a_dead_one: RebootBesideDead,
    a_clean_reboot_waits_for_no_dead_node: CleanReboot,
    a_lagging_node_gets_only_the_difference: CatchUp,
    damage_is_found_and_repaired: Damage,
    a_full_cluster_refuses_puts_and_recovers: FullDisk,
    a_mirror_under_faults_never_goes_back_and_ends_equal: MirrorBriefly,
    overload_stays_within_memory: Overload,
    calls_that_share_an_id_all_apply_and_their_retries_once: SharedIds,
    ranges_serve_while_placement_has_no_majority: NoPlacement,
}

macro_rules! scenarios_for_both {
    (drives: $drives:literal) => {
        scenarios! {
            drives: $drives,
            crashes_under_load_and_cleanup_lose_and_revive_nothing: Crashes,
            kept_versions_outlast_faults: VersionsBriefly,
            any_two_of_three_serve_after_all_are_killed: AnyTwo,
            an_empty_disk_makes_no_majority: EmptyDisk,
            an_old_disk_makes_no_majority: OldDisk,
            a_replaced_disk_makes_no_majority: ReplacedDisk,
            disks_that_were_given_up_serve_nothing_stale: GivenUp,
            a_dead_node_is_replaced_and_returns_harmless: LostNode,
            a_rolling_restart_fails_no_request: RollingRestart,
            an_operator_who_believes_the_tools_loses_and_stops_nothing: Operator,
            backups_under_faults_hold_what_the_store_held: BackupsBriefly,
            faults_with_tls_and_credentials_keep_the_record_right: Secure,
            large_values_stay_whole_and_their_unused_pieces_go: LargeValuesBriefly,
        }
    };
}

scenarios_for_both!(drives: false);

mod with_drives {
    use super::*;

    scenarios_for_both!(drives: true);
    scenarios!(drives: true, every_fault_of_a_drive_keeps_the_record_right: DriveFaults,);
}
