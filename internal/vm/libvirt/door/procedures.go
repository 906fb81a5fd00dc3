package door

import (
	"maps"
	"slices"
)

// This file names libvirt's procedures, and says what each may do to a domain. The numbers are those
// of its remote_protocol.x, which never change. The names are go-libvirt's, and a test compares both.

// A procedure is a number in the remote program.
type procedure = uint32

// These are the procedures that the door knows by more than their effect.
const (
	connectOpen            procedure = 1
	authList               procedure = 66
	authPolkit             procedure = 70
	domainCreate           procedure = 9
	domainCreateXML        procedure = 10
	domainCreateXMLFiles   procedure = 309
	domainDefineXML        procedure = 11
	domainDefineXMLFlags   procedure = 350
	domainUndefine         procedure = 35
	domainUndefineFlags    procedure = 231
	domainSetAutostart     procedure = 29
	domainSetAutostartOnce procedure = 450
	revertToSnapshot       procedure = 192
	restoreWithParameters  procedure = 441
)

// procedures has each one whose arguments name a domain, a snapshot, a checkpoint, or saved memory to start from.
var procedures = map[effect]map[procedure]string{
	switchesImages: {
		// snapshots and block jobs
		185: "DomainSnapshotCreateXML", 192: "DomainRevertToSnapshot", 193: "DomainSnapshotDelete", 237: "DomainBlockJobAbort",
		240: "DomainBlockPull", 266: "DomainBlockRebase", 290: "DomainBlockCommit", 345: "DomainBlockCopy",
	},
	edits: {
		// the definition and its flags
		11: "DomainDefineXML", 350: "DomainDefineXMLFlags", 35: "DomainUndefine", 231: "DomainUndefineFlags", 358: "DomainRename",
		29: "DomainSetAutostart", 450: "DomainSetAutostartOnce",

		// devices
		8: "DomainAttachDevice", 13: "DomainDetachDevice", 160: "DomainAttachDeviceFlags", 161: "DomainDetachDeviceFlags",
		174: "DomainUpdateDeviceFlags", 392: "DomainDetachDeviceAlias",

		// vCPUs and threads
		26: "DomainPinVcpu", 32: "DomainSetVcpus", 199: "DomainSetVcpusFlags", 225: "DomainPinVcpuFlags",
		279: "DomainPinEmulator", 352: "DomainPinIothread", 355: "DomainAddIothread", 356: "DomainDelIothread",
		384: "DomainSetVcpu", 402: "DomainSetIothreadParams",

		// memory
		30: "DomainSetMaxMemory", 31: "DomainSetMemory", 197: "DomainSetMemoryParameters", 204: "DomainSetMemoryFlags",
		308: "DomainSetMemoryStatsPeriod",

		// tuning
		58: "DomainSetSchedulerParameters", 205: "DomainSetBlkioParameters", 219: "DomainSetSchedulerParametersFlags",
		252: "DomainSetBlockIOTune", 254: "DomainSetNumaParameters", 256: "DomainSetInterfaceParameters",
		366: "DomainSetPerfEvents", 451: "DomainSetThrottleGroup", 452: "DomainDelThrottleGroup",

		// metadata, lifecycle actions, and the definition of saved memory
		264: "DomainSetMetadata", 390: "DomainSetLifecycleAction", 389: "DomainManagedSaveDefineXML",

		// checkpoints and backups
		411: "DomainCheckpointCreateXML", 417: "DomainCheckpointDelete", 421: "DomainBackupBegin",

		// a migration, which may undefine the domain
		62: "DomainMigratePerform", 213: "DomainMigrateBegin3", 216: "DomainMigratePerform3", 218: "DomainMigrateConfirm3",
		302: "DomainMigrateBegin3Params", 305: "DomainMigratePerform3Params", 307: "DomainMigrateConfirm3Params",
	},
	savesMemory: {
		182: "DomainManagedSave", 184: "DomainManagedSaveRemove", 55: "DomainSave", 232: "DomainSaveFlags",
		440: "DomainSaveParams",
	},
	freezes: {
		335: "DomainFsfreeze",
	},
	suspends: {
		34: "DomainSuspend",
	},
	shutsDown: {
		33: "DomainShutdown", 258: "DomainShutdownFlags",
	},
	destroys: {
		12: "DomainDestroy", 234: "DomainDestroyFlags",
	},
	starts: {
		9: "DomainCreate", 196: "DomainCreateWithFlags", 310: "DomainCreateWithFiles", 10: "DomainCreateXML",
		309: "DomainCreateXMLWithFiles",
	},
	restores: {
		54: "DomainRestore", 233: "DomainRestoreFlags", 441: "DomainRestoreParams",
	},
	readsRecords: {
		186: "DomainSnapshotGetXMLDesc", 187: "DomainSnapshotNum", 188: "DomainSnapshotListNames",
		189: "DomainSnapshotLookupByName", 190: "DomainHasCurrentSnapshot", 191: "DomainSnapshotCurrent",
		244: "DomainSnapshotGetParent", 246: "DomainSnapshotNumChildren", 247: "DomainSnapshotListChildrenNames",
		271: "DomainSnapshotIsCurrent", 272: "DomainSnapshotHasMetadata", 274: "DomainListAllSnapshots",
		275: "DomainSnapshotListAllChildren", 412: "DomainCheckpointGetXMLDesc", 413: "DomainListAllCheckpoints",
		414: "DomainCheckpointListAllChildren", 415: "DomainCheckpointLookupByName", 416: "DomainCheckpointGetParent",
	},
	harmless: {
		// power
		27: "DomainReboot", 28: "DomainResume", 245: "DomainReset", 261: "DomainPmSuspendForDuration", 267: "DomainPmWakeup",

		// dumps, peeks, consoles and screens
		53: "DomainCoreDump", 334: "DomainCoreDumpWithFormat", 103: "DomainBlockPeek", 104: "DomainMemoryPeek",
		211: "DomainScreenshot", 201: "DomainOpenConsole", 296: "DomainOpenChannel", 249: "DomainOpenGraphics",
		343: "DomainOpenGraphicsFd", 448: "DomainGraphicsReload",

		// orders to the guest
		210: "DomainInjectNmi", 226: "DomainSendKey", 295: "DomainSendProcessSignal", 294: "DomainFstrim", 336: "DomainFsthaw",
		338: "DomainSetTime", 357: "DomainSetUserPassword", 372: "DomainSetGuestVcpus", 420: "DomainAgentSetResponseTimeout",
		425: "DomainAuthorizedSshKeysSet",

		// jobs, their speeds, and a disk's size
		164: "DomainAbortJob", 442: "DomainAbortJobFlags", 166: "DomainMigrateSetMaxDowntime", 207: "DomainMigrateSetMaxSpeed",
		300: "DomainMigrateSetCompressionCache", 364: "DomainMigrateStartPostCopy", 239: "DomainBlockJobSetSpeed",
		251: "DomainBlockResize", 386: "DomainSetBlockThreshold", 427: "DomainStartDirtyRateCalc",
		439: "DomainSetLaunchSecurityState", 443: "DomainFdAssociate",

		// reads
		14: "DomainGetXMLDesc", 15: "DomainGetAutostart", 16: "DomainGetInfo", 17: "DomainGetMaxMemory", 18: "DomainGetMaxVcpus",
		19: "DomainGetOsType", 20: "DomainGetVcpus", 56: "DomainGetSchedulerType", 57: "DomainGetSchedulerParameters",
		64: "DomainBlockStats", 65: "DomainInterfaceStats", 121: "DomainGetSecurityLabel", 150: "DomainIsActive",
		151: "DomainIsPersistent", 159: "DomainMemoryStats", 163: "DomainGetJobInfo", 183: "DomainHasManagedSaveImage",
		194: "DomainGetBlockInfo", 198: "DomainGetMemoryParameters", 200: "DomainGetVcpusFlags", 202: "DomainIsUpdated",
		206: "DomainGetBlkioParameters", 212: "DomainGetState", 223: "DomainGetSchedulerParametersFlags",
		229: "DomainGetControlInfo", 230: "DomainGetVcpuPinInfo", 238: "DomainGetBlockJobInfo", 242: "DomainMigrateGetMaxSpeed",
		243: "DomainBlockStatsFlags", 253: "DomainGetBlockIOTune", 255: "DomainGetNumaParameters",
		257: "DomainGetInterfaceParameters", 262: "DomainGetCPUStats", 263: "DomainGetDiskErrors", 265: "DomainGetMetadata",
		277: "DomainGetHostname", 278: "DomainGetSecurityLabelList", 280: "DomainGetEmulatorPinInfo", 298: "DomainGetJobStats",
		299: "DomainMigrateGetCompressionCache", 337: "DomainGetTime", 349: "DomainGetFsinfo", 351: "DomainGetIothreadInfo",
		353: "DomainInterfaceAddresses", 365: "DomainGetPerfEvents", 371: "DomainGetGuestVcpus",
		387: "DomainMigrateGetMaxDowntime", 388: "DomainManagedSaveGetXMLDesc", 396: "DomainGetLaunchSecurityInfo",
		418: "DomainGetGuestInfo", 422: "DomainBackupGetXMLDesc", 424: "DomainAuthorizedSshKeysGet", 426: "DomainGetMessages",
		449: "DomainGetAutostartOnce",

		// events and statistics
		316: "ConnectDomainEventCallbackRegisterAny", 344: "ConnectGetAllDomainStats",
	},
}

var effects = func() map[procedure]effect {
	all := map[procedure]effect{}
	for effect, named := range procedures { // any order
		for number := range named { // any order
			all[number] = effect
		}
	}
	return all
}()

// HarmlessProcedures names those that pass the door at once, although they are about a domain.
func HarmlessProcedures() []string { return slices.Sorted(maps.Values(procedures[harmless])) }
