package audit

import (
	"flag"
	"maps"
	"regexp"
	"slices"
	"testing"
)

var chosen = flag.String("stories", "", "play the stories whose names match this pattern, such as . for all, and not only the steady ones")

// A story is what happens in one shift.
type story struct {
	play             func(*shift)
	standIns, guests int
	domain           bool     // it has one of libvirt's too, named db
	localDisk        bool     // the disks of that domain and of the guests are their hosts' own
	faults           severity // that its rounds draw
	older            bool     // the fleet begins with the binary of an earlier commit
	fleet            string   // as in a labPlan
	unheld           bool     // no move waits for the audit, which so adds no silence, and compares no memories

	// A steady story is short, and passes on a loaded machine. Only those are played by default.
	steady bool
}

var stories = map[string]story{
	"rounds-minor":    {play: playRounds, standIns: 8, faults: minorFaults},
	"rounds-hosts":    {play: playRounds, standIns: 8, faults: hostFaults},
	"rounds-restarts": {play: playRounds, standIns: 8, faults: storeRestarts},
	"rounds-losses":   {play: playRounds, standIns: 8, faults: storeLosses},
	"rounds-guests":   {play: playRounds, standIns: 1, guests: 2, faults: storeRestarts},
	"rounds-upgrade":  {play: playRounds, standIns: 4, guests: 1, faults: minorFaults, older: true},

	"upgrade-source-first":      {play: upgradeTheSourceFirst, standIns: 2, guests: 1, domain: true, older: true},
	"upgrade-destination-first": {play: upgradeTheDestinationFirst, standIns: 2, guests: 1, domain: true, older: true},
	"upgrade-local-disks":       {play: upgradeUnderLocalDisks, guests: 1, domain: true, localDisk: true, older: true},

	"disks-struck":     {play: strikeAGuestsLocalDisk("kill", "freeze", "cut", "no-ledger", "kill-keeper"), guests: 1, localDisk: true},
	"disks-power-cuts": {play: strikeAGuestsLocalDisk("crash", "rewind", "wipe"), guests: 1, localDisk: true},
	"disks-rounds":     {play: playRounds, guests: 2, localDisk: true, faults: storeLosses},

	"rollout-minor":  {play: rollOutInAStorm, standIns: 8, faults: minorFaults},
	"rollout-hosts":  {play: rollOutInAStorm, standIns: 8, faults: hostFaults},
	"rollout-losses": {play: rollOutInAStorm, standIns: 8, faults: storeLosses},

	"moves-cancelled-late":      {play: cancelWhileTheSourceIsCutOff, standIns: 1},
	"moves-destination-dies":    {play: destinationDiesBeforeItSettles, standIns: 1},
	"moves-both-die":            {play: bothCopiesDie, standIns: 1, steady: true},
	"moves-copies-killed":       {play: killCopiesAtEachPhase, standIns: 1},
	"moves-copies-frozen":       {play: freezeCopiesAtEachPhase, standIns: 1},
	"moves-memory-differs":      {play: damageTheDestinationsMemory},
	"moves-limits":              {play: askForTheImpossible, standIns: 2},
	"answers-host-joins":        {play: hostJoinsASafeRack, standIns: 2},
	"answers-not-safe":          {play: drainWhileAnEndpointIsDeaf, standIns: 1},
	"answers-reboot":            {play: closeEveryHostDuringAReboot, standIns: 1},
	"answers-stray-copy":        {play: deleteAVMThatStillRuns},
	"answers-no-leader":         {play: askWithNobodyToAnswer, standIns: 1},
	"answers-slow-boot":         {play: startWhileTheHostHasNoLedger, standIns: 1},
	"answers-health":            {play: askForHealthWithoutAStore, steady: true},
	"hosts-run-cleared":         {play: clearTheRunDirectory, standIns: 1},
	"hosts-twin":                {play: startATwinOfAHost, standIns: 1},
	"hosts-agent-restarts":      {play: restartTheSourceAndKillTheDestination, standIns: 1},
	"guests-resume":             {play: resumeOverNewerWrites, guests: 1},
	"store-restore-settings":    {play: restoreOlderSettings, standIns: 1},
	"drains-lasting-cuts":       {play: drainThroughLastingCuts, standIns: 2},
	"store-restore":             {play: restoreABackup, standIns: 4, steady: true},
	"store-restart-in-doubt":    {play: recoverAfterARestart, standIns: 1, steady: true},
	"store-restore-twice":       {play: startAfterTwoRestores, standIns: 1},
	"store-recover-outbids":     {play: recoverBelowADeadHostsRoute, standIns: 1},
	"store-one-disk-lost":       {play: loseOneDiskWhileAnotherIsBehind, standIns: 1},
	"store-wipe-same-mac":       {play: reuseAMACAfterAWipe, standIns: 1},
	"store-wipe-forgotten-host": {play: createAgainAfterAWipe, standIns: 1},
	"security-roles":            {play: actBeyondARole, standIns: 1, steady: true},
	"security-revocations":      {play: outliveARevocation, standIns: 2},
	"security-rotation":         {play: rotateTheAuthority, standIns: 1},
	"security-wire":             {play: listenAndInject, standIns: 1},
	"tenants-networks":          {play: tryTenantsNetworks, standIns: 1},
	"events-webhook":            {play: deliverToAFickleWebhook, standIns: 2},
	"guests-refused":            {play: createUnfitGuests, guests: 1},
	"guests-disks":              {play: swapAndShareDisks, guests: 2},
	"guests-life":               {play: liveAGuestsLife, guests: 1},
	"guests-stalled":            {play: stallQEMUAsItsMoveBegins, guests: 1},
	"guests-frozen-host":        {play: freezeHostsAroundMoves, guests: 2},
	"guests-copies-killed":      {play: killCopiesAtEachPhase, guests: 1},

	"domains-life":       {play: liveADomainsLife, standIns: 1, domain: true},
	"domains-killed":     {play: strikeADomainsMoves("kill", "kill-libvirtd", "kill-domain-keeper"), standIns: 1, domain: true},
	"domains-frozen":     {play: strikeADomainsMoves("freeze", "freeze-libvirtd", "freeze-keeper", "cut", "no-ledger"), standIns: 1, domain: true},
	"domains-power-cuts": {play: strikeADomainsMoves("crash"), standIns: 1, domain: true},
	"domains-resumed":    {play: resumeADomainsDestination, standIns: 1, domain: true},
	"domains-suspended":  {play: suspendADomainInItsMove, standIns: 1, domain: true},
	"domains-resized":    {play: resizeADomainsDisk, standIns: 1, domain: true},
	"domains-prepared":   {play: strikeADomainsPreparedDrains, standIns: 1, domain: true},
	"domains-local-disk": {play: strikeALocalDisksMoves, standIns: 1, domain: true, localDisk: true},
	"domains-move-hook":  {play: strikeAHooksMoves, standIns: 1, domain: true},
	"domains-evacuated":  {play: evacuateADomain("crash", "rewind", "wipe"), standIns: 1, domain: true},
	"domains-restarted":  {play: restartAStuckDomain, standIns: 1, domain: true},

	"moves-write-missed":        {play: writeBehindTheTracking},
	"moves-source-unheard":      {play: loseTheSourceAndKillTheNewCopy, standIns: 1},
	"moves-spare":               {play: needASparesRoom},
	"drains-retry":              {play: drainPastDeadDestinations, standIns: 2},
	"drains-deadline":           {play: drainPastItsDeadline, standIns: 2},
	"answers-paused":            {play: startAVMThatIsHeldInItsPause, standIns: 1},
	"tenants-router":            {play: pingThroughARouter, standIns: 1},
	"answers-dry-run":           {play: rehearseWithASilentHost, standIns: 1},
	"answers-two-clusters":      {play: askWithTwoClusters},
	"answers-reboot-orphaned":   {play: interruptARebootAndKillTheLeader},
	"answers-return-after-wipe": {play: returnAfterAWipe, standIns: 2},
	"routes-deaf-destination":   {play: moveToAHostWithoutRoutes, standIns: 1},
	"store-restarts":            {play: restartTheStoreOften, standIns: 1},
	"store-shrinks":             {play: shrinkTheStore, standIns: 1},
	"store-wipe-first-sequence": {play: reuseAMACThatNeverMoved, standIns: 1},
	"store-wipe-no-witness":     {play: createAgainWithNoWitness, standIns: 1},
	"security-former-host":      {play: lieAfterALoss, standIns: 1},
	"security-unheard":          {play: revokeUnheard},
	"security-loud-host":        {play: shoutAsAHost, standIns: 1},
	"security-expiry":           {play: letCertificatesAge, standIns: 1},
	"guests-keeper-killed":      {play: killAGuestsKeeper, guests: 1},
	"guests-storage-stalls":     {play: stallAGuestsStorage, guests: 1},
	"guests-keepers-in-moves":   {play: killAGuestsKeepersInItsMoves, guests: 1},

	"limits-slowdown":   {play: throttleWithinPolicies, unheld: true},
	"limits-silence":    {play: moveWithTheDefaultSilence, standIns: 2, unheld: true},
	"limits-racks":      {play: crowdASpreadGroup},
	"limits-labels":     {play: crowdALabel},
	"limits-room":       {play: crowdASmallHost},
	"limits-steering":   {play: pauseAndCapADrain},
	"limits-low-cap":    {play: drainUnderALowCap},
	"domains-limits":    {play: holdADomainToItsLimits, standIns: 1, domain: true},
	"scale-writers":     {play: moveSixteenWriters, unheld: true, fleet: "host_link: 250Mbit"},
	"scale-lag":         {play: drainUnderLaggingReflectors, standIns: 12, fleet: "host_link: 1Gbit, endpoints: 400, routes: 12000"},
	"scale-priorities":  {play: drainBesideTenants, standIns: 4, unheld: true, fleet: "host_link: 1Gbit, rack_uplink: 300Mbit"},
	"scale-one-queue":   {play: drainBesideTenants, standIns: 4, unheld: true, fleet: "host_link: 1Gbit, rack_uplink: 300Mbit, priorities: false"},
	"routes-frr":        {play: followMovesWithFRR, standIns: 1, faults: minorFaults},
	"store-disk-full":   {play: fillAMembersDisk, standIns: 1},
	"security-member":   {play: revokeAndReplaceAMember, standIns: 1},
	"tools-doctor":      {play: askTheDoctorOfUnfitHosts},
	"tools-trial":       {play: tryTwoHosts},
	"tools-lab-verdict": {play: tamperWithALabsRun},
	"tools-lab-killed":  {play: killALab},
	"tools-simulation":  {play: replayASeed},

	"tenants-forgeries":    {play: forgeFrames, standIns: 1},
	"tenants-flood":        {play: floodATenant, standIns: 1},
	"tenants-virtual-ip":   {play: shareAVirtualIP, standIns: 1},
	"tenants-replugged":    {play: replugAnInterface, standIns: 1},
	"tenants-mtu":          {play: narrowAHostsLink, standIns: 1},
	"drains-make-room":     {play: makeRoomUnderFaults, standIns: 5},
	"drains-silent-hosts":  {play: powerOffBesideSilentHosts, standIns: 6},
	"drains-refused":       {play: refuseAWholeDrain, standIns: 3},
	"drains-prepared":      {play: changeAPreparedRack, standIns: 3},
	"drains-scheduled":     {play: endangerASchedule, standIns: 2},
	"hosts-keeper-stuck":   {play: stopAKeeperForLong, standIns: 2},
	"routes-slow-way":      {play: delayTheWayToTheReflectors, standIns: 1, unheld: true},
	"routes-unread":        {play: moveWhileAnEndpointReadsNothing, standIns: 4},
	"security-tokens":      {play: lookForATokensSecret},
	"limits-preparation":   {play: prepareOverAThinLink, fleet: "host_link: 100Mbit"},
	"limits-promised-time": {play: crowdADrainsLink, fleet: "host_link: 100Mbit"},
	"guests-orphaned":      {play: killAKeeperAndItsAgent, guests: 1},
	"answers-metrics":      {play: readTheMetrics, standIns: 2},
}

func TestStories(t *testing.T) {
	t.Parallel()
	for _, name := range slices.Sorted(maps.Keys(stories)) {
		plan := stories[name]
		if *chosen == "" && !plan.steady || !regexp.MustCompile(*chosen).MatchString(name) {
			continue
		}
		t.Run(name, func(t *testing.T) {
			if enterLab(t, labPlan{racks: 4, older: plan.older, fleet: plan.fleet}) {
				s := beginShift(t, plan)
				defer s.end()
				plan.play(s)
			}
		})
	}
}
