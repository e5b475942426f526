"""About how long the longer cases take, so that those start first and no run ends with one of them."""

SECONDS = {
    600: "lies-7 ordeal-7a ordeal-7b ordeal-7c",
    450: "lies-4 ordeal-4a ordeal-4b ordeal-4c mixed",
    350: "resizes harm-in-turn harm-running",
    250: "harmed-packs clock-steps mirrors new-keys pause-all stalls wipe-in-turn budget shards",
    200: "deadlines copies retention seats-of-seven new-members ailing-bucket fallback",
    160: "mirrors-and-members alerts power-storm power-handovers parked-amid-charters sleepers",
    140: "lying-carriers parked-amid-lost-disks time-at-mirrors wrong-clocks view-keys overload",
    120: "spilled power-index power-first-start dead-mirrors stolen-key hung-home dead-home",
    100: "former-keys unclean short lying-mirrors kept-bucket offline shards-and-charters",
}
OF_OTHERS = 50
_BY_NAME = {name: seconds for seconds, names in SECONDS.items() for name in names.split()}


def seconds_of(queue: list[str]) -> int:
    return sum(_BY_NAME.get(name, OF_OTHERS) for name in queue)
