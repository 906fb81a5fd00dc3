package libvirt

import (
	"encoding/json"
	"strings"
	"testing"
)

func TestOnlyTheNewMachineTypesOfANewQEMURefuseSwitchoverAck(t *testing.T) {
	const (
		before   = `[{"name": "x-switchover-ack"}]`
		since    = `[{"name": "x-switchover-ack"}, {"name": "switchover-ack-legacy"}]`
		machines = `[{"name": "pc-i440fx-11.2", "compat-props": []},
			{"name": "pc-i440fx-11.0", "compat-props": [{"qom-type": "migration", "property": "switchover-ack-legacy", "value": "on"}]}]`
	)
	for _, test := range []struct {
		properties, machine string
		want                bool
	}{
		{before, "pc-i440fx-10.0", false},
		{since, "pc-i440fx-11.0", false},
		{since, "pc-i440fx-11.2", true},
	} {
		got, err := refusesSwitchoverAck(test.machine, func(question string, result any) error {
			if strings.Contains(question, "query-machines") {
				return json.Unmarshal([]byte(machines), result)
			}
			return json.Unmarshal([]byte(test.properties), result)
		})
		if got != test.want || err != nil {
			t.Errorf("%s, with the properties %s: got %t and %v", test.machine, test.properties, got, err)
		}
	}
}
