package libvirt

import "testing"

func diskOn(target, image string) lastDisk {
	return lastDisk{Target: target, Images: []lastImage{{layer: layer{Name: image}}}}
}

// Bug 1381.
func TestAnOldImageBootsOnNoOtherBus(t *testing.T) {
	for name, test := range map[string]struct{ unswitched, keepsWrites, boots bool }{
		"after a block copy":               {keepsWrites: true},
		"a CD, beside a detached disk":     {boots: true},
		"a domain that has left no images": {unswitched: true, keepsWrites: true, boots: true},
	} {
		b := boot{
			lastImages: &lastImages{Unswitched: test.unswitched, Disks: []lastDisk{diskOn("vda", "copy")}},
			disks:      []bootDisk{{"hda", []layer{{Name: "other"}}, test.keepsWrites}},
		}
		if err := b.check(); (err == nil) != test.boots {
			t.Errorf("%s: the rule says %v", name, err)
		}
	}
}
